package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputDropsAndReportsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, droppedCount = 1024, 100
		reader, writer := io.Pipe()
		queue := New(writer)
		var lines []string
		for index := range 1 + maxQueuedSize/lineSize + droppedCount {
			lines = append(lines, fmt.Sprintf("%0*d\n", lineSize-1, index))
			fmt.Fprint(queue, lines[index])
			synctest.Wait() // The first line leaves the queue and blocks.
		}
		queue.Flush(time.Second)
		if count := queue.GetDroppedLineCount(); count != droppedCount {
			t.Errorf("dropped_line_count=%d: expected %d", count, droppedCount)
		}

		go func() {
			queue.Flush(time.Second)
			writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		written := slices.Collect(strings.Lines(string(output)))
		if !strings.HasSuffix(written[1], fmt.Sprintf(" line_count=%d\n", droppedCount)) {
			t.Fatalf("second line is %.100q: expected the report of the dropped lines", written[1])
		}
		if !slices.Equal(slices.Delete(written, 1, 2), lines[:len(lines)-droppedCount]) {
			t.Error("the output differs from the lines that were queued")
		}
	})
}

func TestClosedOutputDropsLines(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	queue := New(writer)
	_, err := queue.Write(bytes.Repeat([]byte("line\n"), 3))
	queue.Flush(time.Minute)
	if count := queue.GetDroppedLineCount(); err != nil || count != 3 {
		t.Errorf("dropped_line_count=%d error=%v: expected 3 and no error", count, err)
	}
}
