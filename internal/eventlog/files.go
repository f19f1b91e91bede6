package eventlog

import (
	"errors"
	"fmt"
	"io/fs"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// fileCount files, each with the blocks of one hour, are reused in turn. They cover Retention and maxClockLead.
const fileCount = 26

// Files is the part of a data directory that a Log needs.
type Files interface {
	ReadFile(name string) ([]byte, error)
	WriteUnsharedFile(name string, content []byte) error
}

func getFileIndex(minute int64) int { return int(minute / 60 % fileCount) }

func getFileName(index int) string { return fmt.Sprintf("events-%02d", index) }

// LoadFiles merges the saved blocks. It continues after a file that is unreadable, whose hour the peers then supply.
func (l *Log) LoadFiles(files Files) (err error) {
	for index := range fileCount {
		saved := &pb.HistoryBlocks{}
		content, fileError := files.ReadFile(getFileName(index))
		if fileError == nil {
			fileError = saved.UnmarshalVT(content)
		}
		if fileError == nil {
			l.mergeBlocks(saved.Blocks, true)
		} else if !errors.Is(fileError, fs.ErrNotExist) {
			err = errors.Join(err, fileError)
		}
	}
	return err
}

// HasUnsavedEvents reports whether a block with events has changed since the last SaveFiles.
func (l *Log) HasUnsavedEvents() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasNewEvents || l.isOpenDirty && len(l.open.Events) > 0
}

// SaveFiles writes the files whose blocks have changed. The next call repeats a failed write. Only one goroutine may call it.
func (l *Log) SaveFiles(files Files) error {
	l.mutex.Lock()
	l.storeOpenBlock()
	l.hasNewEvents = false
	l.mutex.Unlock()
	for index := range fileCount {
		if !l.swapDirtyFlag(index, false) {
			continue
		}
		saved := &pb.HistoryBlocks{}
		for _, block := range l.listBlocks(func(block storedBlock) bool { return getFileIndex(block.minute) == index }) {
			saved.Blocks = append(saved.Blocks, block.encoded)
		}
		content, err := saved.MarshalVT()
		if err == nil {
			err = files.WriteUnsharedFile(getFileName(index), content)
		}
		if err != nil {
			l.swapDirtyFlag(index, true)
			return err
		}
	}
	return nil
}

func (l *Log) swapDirtyFlag(index int, isDirty bool) (wasDirty bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasDirty, l.dirtyFiles[index] = l.dirtyFiles[index], isDirty
	return wasDirty
}
