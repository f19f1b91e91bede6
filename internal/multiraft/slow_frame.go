package multiraft

import "sync/atomic"

// A large frame on a slow link delays the heartbeats behind it, so its sender seems silent. Its followers may then
// elect a leader with a better link, but must not fence it: they would discard the frame and each retransmission.
// Once the frames of two peers have been slow, another leader would do no better, and a partial frame proves liveness.
// It also does while another peer is down or stalled, because a group may then have no quorum without the sender.
const (
	slowFrameTicks = 3 // Less than suspectTicks.
	slowLinkTicks  = 300
)

// frameProgress holds the remaining ticks of each state of the link from one peer.
type frameProgress struct {
	receivingTicks atomic.Int32 // A slow frame is arriving.
	toleratedTicks atomic.Int32 // That frame counts as a heartbeat.
	slowTicks      atomic.Int32 // A frame has recently been slow.
}

func (f *frameProgress) advanceTick() {
	for _, ticks := range [...]*atomic.Int32{&f.receivingTicks, &f.toleratedTicks, &f.slowTicks} {
		if ticks.Load() > 0 {
			ticks.Add(-1)
		}
	}
}

// recordPartialFrame takes the received prefix of a frame of messages.
func (h *Host) recordPartialFrame(prefix []byte) {
	var f frame
	if f.UnmarshalVTUnsafe(prefix) != nil || !h.acceptsFrame(&f) {
		return
	}
	p := h.getPeer(f.from)
	if p.silentTicks.Load() < slowFrameTicks {
		return
	}
	p.progress.receivingTicks.Store(unreachableTicks)
	p.progress.slowTicks.Store(slowLinkTicks)
	isTolerated, hasOtherPeer := false, false
	for _, other := range h.listPeers() {
		if other == p {
			continue
		}
		if other.progress.slowTicks.Load() > 0 {
			other.progress.slowTicks.Store(slowLinkTicks)
			isTolerated = true
			break
		}
		if other.groupCount.Load() > 0 {
			isTolerated, hasOtherPeer = isTolerated || other.getStatus()&(peerUnreachable|peerStalled) != 0, true
		}
	}
	if isTolerated || !hasOtherPeer {
		p.progress.toleratedTicks.Store(unreachableTicks)
		p.silentTicks.Store(0)
	}
}
