package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

// runWithConnection runs test with the two ends of a connection from host "a" to host "b".
func runWithConnection(t *testing.T, test func(t *testing.T, network *Network, client, server net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		listener, err := network.GetHost("b").Listen("b:1")
		checkError(t, err, nil)
		client, err := network.GetHost("a").Dial(t.Context(), "b:1")
		checkError(t, err, nil)
		server, err := listener.Accept()
		checkError(t, err, nil)
		test(t, network, client, server)
	})
}

func checkError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v: expected %v", err, expected)
	}
}

func writeText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	checkError(t, err, nil)
}

// checkInput reads for up to a minute, and compares the bytes and the final error. Nil stands for io.EOF.
func checkInput(t *testing.T, connection net.Conn, expected string, expectedErr error) {
	t.Helper()
	checkError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)), nil)
	data, err := io.ReadAll(connection)
	checkError(t, err, expectedErr)
	if string(data) != expected {
		t.Fatalf("read %q: expected %q", data, expected)
	}
}

func dialWithTimeout(t *testing.T, host transport.Network) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := host.Dial(ctx, "b:1")
	return err
}

func TestJitterDelaysButKeepsOrder(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.SetLink("a", "b", Link{Latency: time.Second, Jitter: time.Second})
		start := time.Now()
		for _, digit := range "0123456789" {
			writeText(t, client, string(digit))
		}
		checkError(t, client.Close(), nil)
		checkInput(t, server, "0123456789", nil)
		if elapsed := time.Since(start); elapsed <= time.Second || elapsed >= 2*time.Second {
			t.Fatalf("delivery took %v: expected between 1s and 2s", elapsed)
		}
	})
}

func TestStallsEndWithoutLoss(t *testing.T) {
	for _, stall := range []func(*Network){
		func(n *Network) { n.BlockLink("a", "b") },
		func(n *Network) { n.PartitionHosts([]string{"b"}, []string{"a"}) },
		func(n *Network) { n.IsolateHost("a") },
		func(n *Network) { n.PauseHost("b") },
	} {
		runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
			stall(network)
			writeText(t, client, "stalled")
			checkInput(t, server, "", os.ErrDeadlineExceeded)
			checkError(t, dialWithTimeout(t, network.GetHost("a")), context.DeadlineExceeded)
			network.HealPartitions()
			network.ResumeHost("b")
			checkInput(t, server, "stalled", os.ErrDeadlineExceeded)
		})
	}
}

func TestBlockedLinkLeavesTheReverseDirection(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.BlockLink("a", "b")
		writeText(t, server, "reverse")
		checkInput(t, client, "reverse", os.ErrDeadlineExceeded)

		writeText(t, client, string(make([]byte, bufferBytes)))
		checkError(t, client.SetWriteDeadline(time.Now().Add(time.Second)), nil)
		_, err := client.Write([]byte("a"))
		checkError(t, err, os.ErrDeadlineExceeded)
	})
}

func TestSilentCrashIsNoticedOnlyAfterRestart(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
		crashed := network.GetHost("b")
		network.CrashHost("b", CrashSilently)
		checkError(t, server.Close(), nil)
		writeText(t, client, "lost")
		checkInput(t, client, "", os.ErrDeadlineExceeded)
		checkError(t, dialWithTimeout(t, network.GetHost("a")), context.DeadlineExceeded)

		_, err := network.GetHost("b").Listen("b:1")
		checkError(t, err, nil)
		checkError(t, dialWithTimeout(t, network.GetHost("a")), nil)
		checkError(t, dialWithTimeout(t, crashed), syscall.ENETDOWN)
		_, err = client.Write([]byte("a"))
		checkError(t, err, syscall.ECONNRESET)
	})
}

func TestFilterActsOnWholeFrames(t *testing.T) {
	createFrame := func(method transport.Method) string {
		return "\x01\x00\x00\x00\x01" + string(rune(method)) + "identity" + "p"
	}
	hello := transport.Magic + string(make([]byte, transport.HelloSize-len(transport.Magic)))
	runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
		actions := []Action{{Hold: true}, {Delay: time.Second}, {Drop: true}, {Duplicate: true}, {}}
		network.SetFilter(func(from, to string, frame FrameInfo) Action {
			if from != "a" || to != "b" || string(frame.Payload) != "p" || frame.IsReply() {
				t.Errorf("unexpected frame %+v from %q to %q", frame, from, to)
			}
			return actions[frame.Method]
		})
		writeText(t, client, hello)
		for method := range actions {
			frame := createFrame(transport.Method(method))
			writeText(t, client, frame[:5])
			writeText(t, client, frame[5:])
		}
		checkInput(t, server, hello+createFrame(3)+createFrame(3)+createFrame(4)+createFrame(1), os.ErrDeadlineExceeded)
		network.ReleaseHeldFrames()
		checkInput(t, server, createFrame(0), os.ErrDeadlineExceeded)
	})
}

func TestBacklogOfASlowLinkIsDeliveredAtTheRestoredBandwidth(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.SetLink("a", "b", Link{BytesPerSecond: segmentBytes})
		first, second := strings.Repeat("a", 10*segmentBytes), strings.Repeat("b", 10*segmentBytes)
		writeText(t, client, first)
		time.Sleep(2500 * time.Millisecond)
		network.SetLink("a", "b", Link{Latency: time.Millisecond})
		restoreTime := time.Now()
		writeText(t, client, second)
		checkError(t, client.Close(), nil)
		checkInput(t, server, first+second, nil)
		if elapsed := time.Since(restoreTime); elapsed != time.Millisecond {
			t.Fatalf("delivery took %v: expected the restored latency of 1ms", elapsed)
		}
	})
}
