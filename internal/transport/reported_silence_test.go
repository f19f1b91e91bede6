package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestReportOfSilenceFailsPendingCalls(t *testing.T) {
	for name, isConnected := range map[string]bool{"connected": true, "dialing": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if isConnected {
					requireNoError(t, callEcho(t, f.peer, "a", 0))
					time.Sleep(time.Second)
				}
				f.network.IsolateHost("server")
				start, result := time.Now(), startCall(f.peer, methodEcho, nil)
				f.pool.SetSilentServers([]string{serverAddress})
				requireCode(t, <-result, pb.Code_CODE_OUTCOME_UNKNOWN, "meta reports")
				requireElapsed(t, start, 0, 60*time.Millisecond)
				requireCode(t, f.peer.CheckReachable(), pb.Code_CODE_NOT_SENT, "meta reports")
				f.pool.SetSilentServers(nil)
				requireNoError(t, f.peer.CheckReachable())
			})
		})
	}
}

func TestServerRefutesAReportOfSilence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.HandleFunc(f.server, transport.MethodSetHold, func(context.Context, *rawMessage, *rawMessage) error {
			time.Sleep(time.Second)
			return nil
		})
		requireNoError(t, callEcho(t, f.peer, "a", 0))
		result := startCall(f.peer, transport.MethodSetHold, nil)
		f.pool.SetSilentServers([]string{serverAddress})
		requireNoError(t, <-result)
		f.pool.SetSilentServers([]string{serverAddress})
		requireNoError(t, f.peer.CheckReachable())
	})
}
