package multiraft

import (
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A graceful stop cannot record its fences if meta stops too. A StopRecord on the node's own disk then proves that the
// log is complete. An old image may contain one as well, but every start raises the version of the FenceRecord before it
// sends a message, which invalidates that StopRecord.
//
// The stopping process may also have raised the version, with an update whose response meta's own stop has lost. Each update
// raises meta's record of the log position to its sender's incarnation, so that position tells the two cases apart.

// GetStopRecord returns the next host's Config.StopRecord, or nil if this one has not started. Call it after Close. It
// requires Config.UpdateFences.
func (h *Host) GetStopRecord() *pb.StopRecord {
	if !h.isStarted.Load() {
		return nil
	}
	return &pb.StopRecord{
		FenceVersion: h.fencer.response.Load().Record.GetVersion(), Position: h.GetPosition(),
		PeerPositions: h.ListPeerPositions(),
	}
}

// applyStopRecord reports whether Config.StopRecord proves that the log has lost nothing since the last start. It then
// restores the peers' positions, without which a later fence would hide a peer's old disk.
func (h *Host) applyStopRecord(response *pb.UpdateFencesResponse) bool {
	record := h.config.StopRecord
	if record == nil || !isFromLastProcess(record, response) || h.CheckPosition(record.Position) != nil {
		return false
	}
	for _, position := range record.PeerPositions {
		h.getPeer(position.NodeId).recordPosition(&frame{position: convertToLogPosition(position)})
	}
	return true
}

// isFromLastProcess reports whether response shows that no process has updated the FenceRecord since the one that wrote record.
func isFromLastProcess(record *pb.StopRecord, response *pb.UpdateFencesResponse) bool {
	version, recorded := response.Record.GetVersion(), response.RecordedPosition
	return version == record.FenceVersion || version == record.FenceVersion+1 &&
		recorded.GetIncarnation() == record.Position.GetIncarnation() && recorded.GetNonce() == record.Position.GetNonce()
}
