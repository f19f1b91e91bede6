package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"

	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/decodedsize"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file charges the memory that a request needs beyond its encoded size.

const (
	maxReadSize     = 256 << 20 // Of the values of all calls. Their replies take up to twice as much again.
	maxDecodedSize  = 256 << 20 // Of one request. It holds the mutations of the largest transaction.
	jsonElementSize = 200       // Of a decoded message, or of an element of a list.
)

// getLayouts returns the layout of the request of each procedure.
var getLayouts = sync.OnceValue(func() map[string]*decodedsize.Layout {
	layouts := map[string]*decodedsize.Layout{}
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(pb.GatewayName) // The import of pb registers it.
	methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		request, _ := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
		layouts[path.Join("/", pb.GatewayName, string(method.Name()))] = decodedsize.NewLayout(
			request.New().Interface().(protoadapt.MessageV1))
	}
	return layouts
})

// estimateJSONOverhead relies on base64, which has none of the counted characters.
func estimateJSONOverhead(data []byte) int64 {
	return int64(max(bytes.Count(data, []byte("{")), bytes.Count(data, []byte(",")))) * jsonElementSize
}

// chargeDecoding precedes the decoding of a request, in which two bytes can become hundreds.
func (c *requestCharge) chargeDecoding(overhead int64) error {
	if overhead > maxDecodedSize {
		return fmt.Errorf("%w: the request has too many elements: decoding it needs %d bytes, and the limit is %d",
			client.ErrTooLarge, overhead, maxDecodedSize)
	}
	return c.chargeBytes(int(overhead))
}

// messageBody is the body of a request with one message. Its first Read charges the decoding, because Connect's codecs
// have no context for that.
type messageBody struct {
	*meteredBody
	layout      *decodedsize.Layout
	contentType string
	content     *bytes.Reader
}

func (b *messageBody) Read(buffer []byte) (int, error) {
	if b.content == nil {
		data, err := io.ReadAll(b.meteredBody)
		if err == nil {
			err = convertError(b.chargeDecoding(b.estimateOverhead(data)))
		}
		if err != nil {
			return 0, err
		}
		b.content = bytes.NewReader(data)
	}
	return b.content.Read(buffer)
}

func (b *messageBody) estimateOverhead(data []byte) int64 {
	switch contentType := strings.ToLower(b.contentType); {
	case strings.Contains(contentType, "json"):
		return estimateJSONOverhead(data)
	case !strings.HasPrefix(contentType, "application/proto"):
		data = data[min(len(data), messageHeaderSize):]
	}
	return b.layout.EstimateOverhead(data)
}

// startReads charges the reads under the returned context until the request ends.
func (s *service) startReads(ctx context.Context) (context.Context, *admission.MemoryCharge) {
	request := ctx.Value(requestChargeKey{}).(*requestCharge)
	ctx, charge := s.readBudget.StartCharge(ctx)
	request.readCharges = append(request.readCharges, charge)
	return ctx, charge
}
