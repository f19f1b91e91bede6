package engine

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBufferedTableReadsBackWhatWasSynced(t *testing.T) {
	memory := vfs.NewCrashableMem()
	content := make([]byte, 5*tableBufferSize+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	random := rand.New(rand.NewPCG(1, 2))
	drawSize := func(offset int) int { return min(1+random.IntN(1<<random.IntN(19)), len(content)-offset) }
	writer, err := NewBufferedFS(memory).Create("1.sst", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	for offset := 0; offset < len(content); {
		size, err := writer.Write(content[offset : offset+drawSize(offset)])
		requireNoError(t, err)
		offset += size
	}
	directory, err := memory.OpenDir("")
	requireNoError(t, errors.Join(err, writer.SyncData(), directory.Sync()))

	reader, err := NewBufferedFS(memory.CrashClone(vfs.CrashCloneCfg{})).Open("1.sst", vfs.SequentialReadsOption)
	requireNoError(t, err)
	offset := 0
	for range 2000 {
		if offset == len(content) || random.IntN(8) == 0 {
			offset = random.IntN(len(content))
		}
		data := make([]byte, drawSize(offset))
		if size, err := reader.ReadAt(data, int64(offset)); err != nil || !bytes.Equal(data, content[offset:][:size]) {
			t.Fatalf("read of %d bytes at offset %d returned %d bytes and %v: expected the content", len(data), offset, size, err)
		}
		offset += len(data)
	}
	for _, size := range []int{1, 2} { // The second read is sequential and ends beyond the file.
		if _, err = reader.ReadAt(make([]byte, size), int64(len(content)-3+size)); errors.Is(err, io.EOF) != (size == 2) {
			t.Fatalf("read of %d bytes near the end returned %v: expected EOF only for 2 bytes", size, err)
		}
	}
	requireNoError(t, errors.Join(reader.Close(), writer.Close()))
}

type fullFile struct {
	vfs.File
	closeCount int
}

func (f *fullFile) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func (f *fullFile) Close() error {
	f.closeCount++
	return nil
}

func TestFailedTableWriteFailsTheSyncAndClosesTheFile(t *testing.T) {
	file := &fullFile{File: vfs.NewMemFile(nil)}
	writer := &bufferedWriter{bufferedFile: new(bufferedFS).wrapFile(file)}
	_, err := writer.Write([]byte("buffered"))
	requireNoError(t, err)
	for _, operation := range []func() error{writer.SyncData, writer.Sync, writer.Close} {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) || file.closeCount != 1 {
			t.Fatalf("error is %v and the file was closed %d times: expected ENOSPC and 1", err, file.closeCount)
		}
	}
}
