package store

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// RunAttestedRead runs a read of key that names the current voter list, and calls duringRead in place of the storage access.
func (s *Server) RunAttestedRead(ctx context.Context, key []byte, readTS uint64, duringRead func()) (isUnconfirmed bool, err error) {
	view, err := s.current.Load().findLeader(ctx, key)
	if err != nil {
		return false, err
	}
	request, duringFirstRead := &pb.GetRequest{VoterListId: view.getVoterList().message.Id, IsConfirmedByCaller: true}, sync.OnceFunc(duringRead)
	isUnconfirmed, _, err = view.runAttestedRead(ctx, request, &transport.ReplyMemory{}, mvcc.ReadOptions{ReadTS: readTS},
		func(mvcc.ReadOptions) ([]*mvcc.Lock, error) {
			duringFirstRead()
			return nil, nil
		})
	return isUnconfirmed, err
}
