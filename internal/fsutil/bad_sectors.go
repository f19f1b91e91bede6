package fsutil

import (
	"errors"
	"io"
	"slices"
	"syscall"
)

const sectorSize = 4096

// ReadAroundBadSectors fills content from the start of file, with zeros for each sector whose read fails with EIO. Such a
// failure counts only if it repeats for the same sectors while others are readable. Otherwise the error is returned,
// because the device may have failed as a whole and may return with its data.
func ReadAroundBadSectors(file io.ReaderAt, content []byte) (badSectorCount int, err error) {
	readPart := func(part []byte, offset int) error {
		if size, err := file.ReadAt(part, int64(offset)); size < len(part) {
			return err
		}
		return nil
	}
	if err = readPart(content, 0); !errors.Is(err, syscall.EIO) {
		return 0, err
	}
	var badOffsets [2][]int
	for pass := range badOffsets {
		for offset := 0; offset < len(content); offset += sectorSize {
			sector := content[offset:min(offset+sectorSize, len(content))]
			if err := readPart(sector, offset); errors.Is(err, syscall.EIO) {
				clear(sector)
				badOffsets[pass] = append(badOffsets[pass], offset)
			} else if err != nil {
				return 0, err
			}
		}
	}
	if !slices.Equal(badOffsets[0], badOffsets[1]) || len(badOffsets[0])*sectorSize >= len(content) {
		return 0, err
	}
	return len(badOffsets[0]), nil
}
