package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MessageSummary describes a Raft message to an observer of the network, such as test/restartsearch.
type MessageSummary struct {
	GroupID, Term uint64
	From, To      kv.ReplicaID
	SenderNonce   uint64 // It differs between the processes of a node.
	IsFromLeader  bool   // The sender claims to lead in Term.
	IsVoteRequest bool
	// An append has the position that precedes its entries, and the sender's commit index. Other messages have zeros.
	PreviousIndex, PreviousTerm, CommitIndex uint64
	Entries                                  []EntrySummary
}

// EntrySummary describes a log entry.
type EntrySummary struct {
	Index, Term uint64
	Membership  *pb.Membership // The result of a membership change, and nil for other entries.
}

// SummarizeMessages decodes the payload of a one-way transport frame. It returns nothing if method carries no Raft messages.
func SummarizeMessages(method transport.Method, payload []byte) (summaries []MessageSummary, err error) {
	if method != methodMessages {
		return nil, nil
	}
	var f frame
	if err := f.UnmarshalVTUnsafe(payload); err != nil {
		return nil, err
	}
	for d := (decoder{data: f.body}); len(d.data) > 0; {
		m := d.readMessage(&f)
		if d.err != nil {
			return nil, d.err
		}
		summary := MessageSummary{
			GroupID: m.groupID, Term: m.term, From: m.from, To: m.to, SenderNonce: f.position.Nonce,
			IsFromLeader: m.kind == raftpb.MsgHeartbeat, IsVoteRequest: m.kind == raftpb.MsgVote,
		}
		if m.kind == raftpb.MsgApp || m.kind == msgCommitNotice {
			summary.IsFromLeader, summary.PreviousIndex, summary.PreviousTerm, summary.CommitIndex = true, m.index, m.logTerm, m.commit
		}
		for _, entry := range m.entries {
			var membership *pb.Membership
			if isMembershipChange(entry) {
				_, membership, _ = decodeMembershipChange(entry.Data) // readMessage has validated the entry.
			}
			summary.Entries = append(summary.Entries, EntrySummary{Index: entry.GetIndex(), Term: entry.GetTerm(), Membership: membership})
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}
