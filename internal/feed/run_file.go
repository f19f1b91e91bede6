package feed

import (
	"bufio"
	"container/heap"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/perkv/perkv/internal/kv"
)

const (
	runBufferSize = 64 << 10
	// runHeaderSize is the size of the commit timestamp and the length that precede each change of a run.
	runHeaderSize = 12
)

// runFile holds sorted runs of changes in a temporary file that has no name, so that no crash leaves it behind.
// Each run is encrypted with its own key, which exists only in memory, so the disk retains no key or value.
type runFile struct {
	sizeLimit int64 // It becomes 0 after a failure.
	file      *os.File
	size      int64
	runs      []io.Reader
}

func (f *runFile) hasSpace(size int64) bool { return f.size+size <= f.sizeLimit }

// appendRun writes entries, which are sorted. A missing directory or a full disk counts as the size limit.
func (f *runFile) appendRun(entries []sortEntry) (isWritten bool) {
	if err := f.writeRun(entries); err != nil {
		f.sizeLimit = 0
		return false
	}
	return true
}

func (f *runFile) writeRun(entries []sortEntry) error {
	if f.file == nil {
		file, err := os.CreateTemp("", "perkv-feed-")
		if err != nil {
			return err
		}
		f.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	var key [32]byte
	var initialCounter [aes.BlockSize]byte
	_, _ = rand.Read(key[:])          // It never fails.
	block, _ := aes.NewCipher(key[:]) // The size of key is valid.
	writer, size := bufio.NewWriterSize(cipher.StreamWriter{S: cipher.NewCTR(block, initialCounter[:]), W: f.file}, runBufferSize), 0
	var header [runHeaderSize]byte
	for _, entry := range entries {
		binary.LittleEndian.PutUint64(header[:], entry.commitTS)
		binary.LittleEndian.PutUint32(header[8:], uint32(len(entry.encoded)))
		_, _ = writer.Write(header[:]) // Flush reports the first error.
		_, _ = writer.Write(entry.encoded)
		size += runHeaderSize + len(entry.encoded)
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	run := cipher.StreamReader{S: cipher.NewCTR(block, initialCounter[:]), R: io.NewSectionReader(f.file, f.size, int64(size))}
	f.runs, f.size = append(f.runs, run), f.size+int64(size)
	return nil
}

func (f *runFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Its content is no longer needed.
	}
}

// mergeRuns calls visit with the entries of all runs, by ascending commit timestamp. visit may retain its argument.
func (f *runFile) mergeRuns(visit func(sortEntry) error) error {
	var readers runHeap
	for _, run := range f.runs {
		reader := &runReader{source: bufio.NewReaderSize(run, runBufferSize)}
		if _, err := reader.readHeader(); err != nil { // No run is empty.
			return err
		}
		heap.Push(&readers, reader)
	}
	var memory []byte
	for len(readers) > 0 {
		reader := readers[0]
		if len(memory) < reader.size {
			memory = make([]byte, max(reader.size, runBufferSize))
		}
		entry := sortEntry{reader.commitTS, memory[:reader.size]}
		memory = memory[reader.size:]
		if _, err := io.ReadFull(reader.source, entry.encoded); err != nil {
			return newRunError(err)
		}
		if err := visit(entry); err != nil {
			return err
		}
		switch isFound, err := reader.readHeader(); {
		case err != nil:
			return err
		case !isFound:
			heap.Pop(&readers)
		case reader.commitTS != entry.commitTS:
			heap.Fix(&readers, 0)
		}
	}
	return nil
}

func newRunError(err error) error {
	return fmt.Errorf("read sorted changes from a temporary file in %s: %w", os.TempDir(), err)
}

// runReader is positioned after the header of a run's next change, so that a merge holds no value of each run.
type runReader struct {
	source   *bufio.Reader
	header   [runHeaderSize]byte
	commitTS kv.Timestamp
	size     int
}

func (r *runReader) readHeader() (isFound bool, err error) {
	if _, err := io.ReadFull(r.source, r.header[:]); errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, newRunError(err)
	}
	r.commitTS, r.size = binary.LittleEndian.Uint64(r.header[:]), int(binary.LittleEndian.Uint32(r.header[8:]))
	return true, nil
}

// runHeap implements heap.Interface.
type runHeap []*runReader

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return (*h)[i].commitTS < (*h)[j].commitTS }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(reader any)    { *h = append(*h, reader.(*runReader)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
