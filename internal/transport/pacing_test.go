package transport

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacedWriterDelaysOnlyFramesThatFollowAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		queue := newSendQueue(&mutex)
		sender, receiver := net.Pipe()
		go func() { _ = queue.runWriter(sender, PacingInterval) }()
		pushFrame := func() {
			mutex.Lock()
			defer mutex.Unlock()
			queue.pushControlFrame(FramePing, 0)
		}
		startTime := time.Now()
		requireWrite := func(frameCount int, elapsed time.Duration) {
			t.Helper()
			size, err := receiver.Read(make([]byte, 1024))
			if err != nil || size != frameCount*FrameHeaderSize || time.Since(startTime) != elapsed {
				t.Errorf("read %d bytes at %v with error %v: expected %d frames at %v",
					size, time.Since(startTime), err, frameCount, elapsed)
			}
		}
		pushFrame()
		requireWrite(1, 0)
		for range 3 {
			time.Sleep(PacingInterval / 10)
			pushFrame()
		}
		requireWrite(3, PacingInterval)
		time.Sleep(2 * PacingInterval)
		pushFrame()
		requireWrite(1, 3*PacingInterval)
		mutex.Lock()
		defer mutex.Unlock()
		queue.close()
	})
}
