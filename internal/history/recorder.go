package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Recorder writes the history of one process. It is safe for concurrent use.
type Recorder struct {
	processName string

	mutex      sync.Mutex
	encoder    *json.Encoder
	lastTime   int64
	writeCount int
	err        error
}

// NewRecorder returns a Recorder that passes each line to output in one Write. processName must differ between the
// recorders of one history. If the process may be killed, output must not be buffered.
func NewRecorder(output io.Writer, processName string) *Recorder {
	recorder := &Recorder{processName: processName, encoder: json.NewEncoder(output)}
	recorder.Append(Record{Kind: KindHeader, Version: FormatVersion})
	return recorder
}

// GetTime returns the time for Record.InvokeTime. It increases strictly, so that calls stay ordered on virtual time.
func (r *Recorder) GetTime() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastTime = max(r.lastTime+1, time.Now().UnixNano())
	return r.lastTime
}

// Append writes record. If it has an InvokeTime and no ReturnTime, it returns now.
func (r *Recorder) Append(record Record) {
	if record.InvokeTime != 0 && record.ReturnTime == 0 {
		record.ReturnTime = r.GetTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = r.encoder.Encode(&record)
	}
}

// AppendWrite writes a KindTransaction, KindBatch or KindLoad record that is about to be sent, and returns its new ID.
// startTS is 0 for a batch.
func (r *Recorder) AppendWrite(kind Kind, startTS uint64, operations []Operation) string {
	r.mutex.Lock()
	r.writeCount++
	id := fmt.Sprintf("%s-%d", r.processName, r.writeCount)
	r.mutex.Unlock()
	r.Append(Record{Kind: kind, ID: id, InvokeTime: r.GetTime(), Timestamp: startTS, Operations: operations})
	return id
}

// GetError returns the first error of the output. After one, the history is incomplete.
func (r *Recorder) GetError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err
}

// ReadRecords decodes what Recorders wrote to input. It drops an unterminated last line, which a killed process leaves.
func ReadRecords(input io.Reader) ([]Record, error) {
	var records []Record
	reader := bufio.NewReaderSize(input, 1<<16)
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		var record Record
		if err == nil {
			err = json.Unmarshal(line, &record)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case record.Kind != KindHeader && lineNumber > 1:
			records = append(records, record)
		case record.Version != FormatVersion:
			return nil, fmt.Errorf("line %d: expected a header with version=%d, got kind=%q version=%d",
				lineNumber, FormatVersion, record.Kind, record.Version)
		}
	}
}

// ReadFiles returns the records of all the files at paths.
func ReadFiles(paths ...string) ([]Record, error) {
	var records []Record
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		fileRecords, err := ReadRecords(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, fileRecords...)
	}
	return records, nil
}
