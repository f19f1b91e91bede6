package transport

import (
	"encoding/binary"
	"math"
	"sync/atomic"
)

// Only writer goroutines update the counters, once for each batch of frames, so senders do not contend on them.
var (
	socketWriteCount atomic.Uint64
	sentFrameCounts  [math.MaxUint8 + 1]atomic.Uint64 // By method. Control frames have method 0.
)

// GetSocketWriteCount returns how often this process has written queued frames to a socket. TLS makes one system call
// for each record of such a write.
func GetSocketWriteCount() uint64 { return socketWriteCount.Load() }

// GetSentFrameCounts returns how many requests, replies and one-way messages this process has written to sockets, for each
// method that has any. Method 0 stands for control frames.
func GetSentFrameCounts() map[Method]uint64 {
	counts := map[Method]uint64{}
	for method := range sentFrameCounts {
		if count := sentFrameCounts[method].Load(); count > 0 {
			counts[Method(method)] = count
		}
	}
	return counts
}

// countFrames adds the frames of batch to sentFrameCounts, with one addition for each run of frames of one method.
func countFrames(batch []byte) {
	for len(batch) > 0 {
		method, runLength := getCountedMethod(batch), uint64(0)
		for ; len(batch) > 0 && getCountedMethod(batch) == method; runLength++ {
			batch = batch[FrameHeaderSize+binary.LittleEndian.Uint32(batch):]
		}
		sentFrameCounts[method].Add(runLength)
	}
}

// getCountedMethod returns 0 for a control frame, whose Method may hold other data.
func getCountedMethod(frame []byte) Method {
	if FrameKind(frame[frameKindOffset]) > FrameMessage {
		return 0
	}
	return Method(frame[frameMethodOffset])
}
