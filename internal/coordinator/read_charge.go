package coordinator

import (
	"context"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// releasePassedPages wraps the consumer of a scan, which holds rows of at most the current and the previous page.
func releasePassedPages(
	charge *admission.MemoryCharge, yield func(*pb.ScanResponse, error) bool,
) func(*pb.ScanResponse, error) bool {
	previousSize := 0
	return func(page *pb.ScanResponse, err error) bool {
		size := page.SizeVT()
		if !yield(page, err) {
			return false
		}
		charge.ReleaseBytes(previousSize)
		previousSize = size
		return true
	}
}

// chargedResponse decodes a reply only if the budget has space for it.
type chargedResponse struct {
	readResponse
	charge *admission.MemoryCharge
	size   int // The bytes that charge holds for the decoded reply.
	err    error
}

type readResponse interface {
	transport.Message
	Reset()
	GetIsUnconfirmed() bool
	GetVoterList() *pb.RangeVoterList
}

// Reset discards the decoded reply before another attempt, and releases its charge.
func (r *chargedResponse) Reset() {
	r.charge.ReleaseBytes(r.size)
	r.size = 0
	r.readResponse.Reset()
}

func (r *chargedResponse) UnmarshalVTUnsafe(data []byte) error {
	if r.err = r.charge.AddBytes(len(data)); r.err != nil {
		r.charge.ReleaseBytes(len(data))
		return nil
	}
	r.size = len(data)
	return r.readResponse.UnmarshalVTUnsafe(data)
}

// chargeResponse returns response, wrapped if ctx has a charge. After a successful call, pass it to unwrapResponse.
func chargeResponse(ctx context.Context, response readResponse) transport.Message {
	if charge := admission.GetMemoryCharge(ctx); charge != nil {
		return &chargedResponse{readResponse: response, charge: charge}
	}
	return response
}

func unwrapResponse(response transport.Message) (transport.Message, error) {
	if charged, isCharged := response.(*chargedResponse); isCharged {
		return charged.readResponse, charged.err
	}
	return response, nil
}
