package transport

import (
	"net"
	"slices"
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
		queue.setPacer(&writePacer{})
		go func() { _ = queue.runWriter(sender) }()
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
			time.Sleep(minWriteInterval)
			startTime = time.Now()
			pushFrame()
			requireWrite(1, 0)
		}
		for range 3 {
			time.Sleep(minWriteInterval / 10)
			pushFrame()
		}
		requireWrite(3, minWriteInterval)
		time.Sleep(2 * minWriteInterval)
		pushFrame()
		requireWrite(1, 3*minWriteInterval)
		mutex.Lock()
		defer mutex.Unlock()
		queue.close()
	})
}

func TestPongWithAnIntervalCountsAsAControlFrame(t *testing.T) {
	for kind, expected := range map[FrameKind]Method{FramePong: 0, FrameReply: MethodKeepAlive} {
		if method := getCountedMethod(EncodeFrame(FrameHeader{Kind: kind, Method: MethodKeepAlive})); method != expected {
			t.Errorf("kind=%d counted_method=%d: expected %d", kind, method, expected)
		}
	}
}

func TestStarvedServerKeepsPacingItsClients(t *testing.T) {
	const writeRate, starvedInterval = 3000, 40 * time.Millisecond // Each case writes less often than writeRate allows.
	for _, testCase := range []struct {
		connectionCount       int
		isServer, isSaturated bool
		expectedInterval      time.Duration
	}{
		{96, true, true, maxWriteInterval},
		{48, true, true, 16 * time.Millisecond},
		{12, true, true, 4 * time.Millisecond},
		{48, true, false, 0},
		{48, false, true, 0},
	} {
		budget := &writeBudget{getWriteRate: func() (float64, bool) { return writeRate, testCase.isSaturated }}
		pacers := slices.Repeat([]writePacer{{budget: budget, isServer: testCase.isServer}}, testCase.connectionCount)
		now := time.Unix(0, 0)
		for index := range 50 * len(pacers) {
			now = now.Add(starvedInterval / time.Duration(len(pacers)))
			pacers[index%len(pacers)].recordWrite(now)
		}
		if interval := pacers[0].getInterval().Round(time.Millisecond); interval != testCase.expectedInterval {
			t.Errorf("case=%+v interval=%v: expected %v", testCase, interval, testCase.expectedInterval)
		}
	}
}
