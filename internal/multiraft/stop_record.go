package multiraft

import (
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A graceful stop cannot record its fences if meta stops too. A StopRecord on the node's own disk then proves that the
// log is complete. An old image may contain one as well, but every start raises the version of the FenceRecord before it
// sends a message, which invalidates that StopRecord.
//
// The stopping process may also have raised the version, with an update whose response meta's own stop has lost. The record then
// has that process's nonce, which no update of a later process has. Meta's record of the log position cannot tell the two cases
// apart, because the first update of a start precedes its incarnation.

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
func (h *Host) applyStopRecord(fences *pb.FenceRecord) bool {
	record := h.config.StopRecord
	if record == nil || !isFromLastProcess(record, fences) || h.CheckPosition(record.Position) != nil {
		return false
	}
	for _, position := range record.PeerPositions {
		h.getPeer(position.NodeId).recordPosition(&frame{position: convertToLogPosition(position)})
	}
	return true
}

// isFromLastProcess reports whether no process has updated fences, which may be nil, since the one that wrote record. Nil proves
// nothing, because a recovery of meta deletes every FenceRecord.
func isFromLastProcess(record *pb.StopRecord, fences *pb.FenceRecord) bool {
	version, nonce := fences.GetVersion(), fences.GetWriterNonce()
	isOwnUpdate := version == record.FenceVersion+1 && nonce != 0 && nonce == record.Position.GetNonce()
	return fences != nil && (version == record.FenceVersion || isOwnUpdate)
}

// getWriterNonce returns the WriterNonce of the next update. Until the host has started, its log has the previous process's nonce.
func (h *Host) getWriterNonce() uint64 {
	if !h.isStarted.Load() || !h.mayExtendFenceRecord() {
		return 0
	}
	return h.getLogPosition().Nonce
}
