package fsutil

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
)

type readerFunc func(buffer []byte, offset int64) (int, error)

func (r readerFunc) ReadAt(buffer []byte, offset int64) (int, error) { return r(buffer, offset) }

func TestOnlyARepeatedLocalReadErrorIsABadSector(t *testing.T) {
	for name, test := range map[string]struct {
		isFailing     func(readNumber int, offset int64) bool // For the reads of single sectors.
		expectedCount int
		expectedError error
	}{
		"bad_sector":     {func(_ int, offset int64) bool { return offset == sectorSize }, 1, nil},
		"single_failure": {func(int, int64) bool { return false }, 0, nil},
		"short_outage":   {func(readNumber int, _ int64) bool { return readNumber < 3 }, 0, syscall.EIO},
		"failed_device":  {func(int, int64) bool { return true }, 0, syscall.EIO},
	} {
		readNumber, content := 0, bytes.Repeat([]byte{2}, 3*sectorSize+1)
		count, err := ReadAroundBadSectors(readerFunc(func(buffer []byte, offset int64) (int, error) {
			if readNumber++; readNumber == 1 || test.isFailing(readNumber, offset) {
				return 0, syscall.EIO
			}
			return copy(buffer, bytes.Repeat([]byte{1}, len(buffer))), nil
		}), content)
		zeroCount := bytes.Count(content, []byte{0})
		if count != test.expectedCount || !errors.Is(err, test.expectedError) || err == nil && zeroCount != count*sectorSize {
			t.Errorf("%s: bad_sector_count=%d zero_count=%d error=%v: expected %d zeroed sectors and error=%v",
				name, count, zeroCount, err, test.expectedCount, test.expectedError)
		}
	}
}
