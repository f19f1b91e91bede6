package transport

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacedWriterDelaysOnlyFramesThatFollowAWriteOfABusyConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		queue := newSendQueue(&mutex)
		sender, receiver := net.Pipe()
		go func() { _ = queue.runWriter(sender, true) }()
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
		for range 10 { // The connection is not busy yet.
			pushFrame()
			requireWrite(1, 0)
		}
		for range 100 {
			time.Sleep(pacingInterval)
			startTime = time.Now()
			pushFrame()
			requireWrite(1, 0)
		}
		for range 3 {
			time.Sleep(pacingInterval / 10)
			pushFrame()
		}
		requireWrite(3, pacingInterval)
		time.Sleep(2 * pacingInterval)
		pushFrame()
		requireWrite(1, 3*pacingInterval)
		mutex.Lock()
		defer mutex.Unlock()
		queue.close()
	})
}
