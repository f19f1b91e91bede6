package releasecheck

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The numbers of the previous release. They are literals, so that no change of the current code moves them.
const (
	methodForward      = 60
	methodRaftMessages = 128
	lastErrorCode      = 22

	raftFrameVersion    = 1
	raftFrameHeaderSize = 42
	lastRaftMessageKind = 72
)

// releasedMethods lists the first and the last method of each run.
var releasedMethods = [][2]transport.Method{{1, 15}, {20, 20}, {27, 27}, {29, 36}, {60, 61}, {64, 78}, {90, 94}, {112, 114}, {128, 135}}

var errTruncated = errors.New("the previous release cannot decode it")

// decoder reads the fields of an encoding. After an error it is empty and returns zero values.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.data, d.err = nil, errTruncated
		return make([]byte, 1)
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errTruncated
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes() []byte { return d.readFixed(d.readVarint()) }

func (c *Checker) checkFrame(isFromMeta bool, frame simnet.FrameInfo) error {
	method := frame.Method
	if method == methodForward && !frame.IsReply() {
		method = transport.Method(frame.Payload[0])
	}
	isReleased := slices.ContainsFunc(releasedMethods, func(run [2]transport.Method) bool { return run[0] <= method && method <= run[1] })
	if !isReleased && !c.isForwardedCommand[method].Load() {
		return fmt.Errorf("method=%d is new", method)
	}
	if reply := (&pb.Error{}); frame.Kind == transport.FrameError && reply.UnmarshalVT(frame.Payload) == nil && reply.Code > lastErrorCode {
		return fmt.Errorf("code=%s is new", reply.Code)
	}
	if frame.Method != methodRaftMessages {
		return nil
	}
	d := &decoder{data: frame.Payload}
	header := d.readFixed(raftFrameHeaderSize)
	if d.err != nil || header[0] != raftFrameVersion {
		return errors.New("the Raft frame has a new header")
	}
	d.readFixed(uint64(header[1]))
	for len(d.data) > 0 {
		if err := c.checkRaftMessage(isFromMeta, d); err != nil {
			return err
		}
	}
	return d.err
}

func (c *Checker) checkRaftMessage(isFromMeta bool, d *decoder) error {
	if kind := d.readVarint() >> 1; kind > lastRaftMessageKind {
		return fmt.Errorf("the Raft message kind=%d is new", kind)
	}
	for range 8 { // The group, two replicas, two terms and three indexes.
		d.readVarint()
	}
	for entryCount := d.readVarint(); entryCount > 0 && d.err == nil; entryCount-- {
		c.entryCount.Add(1)
		_, entryType, commands := d.readVarint(), d.readVarint(), &decoder{data: d.readBytes()}
		for entryType == uint64(raftpb.EntryNormal) && len(commands.data) > 0 {
			checkCommand := checkStoreCommand
			if isFromMeta {
				checkCommand = c.checkMetaCommand
			}
			if err := errors.Join(checkCommand(commands.readBytes()), commands.err); err != nil {
				return err
			}
		}
	}
	return d.err
}

func (c *Checker) checkMetaCommand(data []byte) error {
	command := &pb.MetaCommand{}
	err := checkMessage(data, command)
	if raised := command.GetRaiseClusterVersion(); raised != nil {
		c.isFinalizing.Store(true)
		if version.DecodePair(raised).Active > version.Oldest {
			c.isActivated.Store(true)
		}
		return nil
	}
	return err
}

func checkStoreCommand(data []byte) error {
	d := &decoder{data: data}
	kind := d.readFixed(1)[0]
	d.readVarint() // The range version.
	switch kind {
	case 1:
		return checkEffects(d)
	case 2:
		return checkMessage(d.data, &pb.SplitCommand{})
	case 3:
		return checkMessage(d.data, &pb.ChecksumCommand{})
	case 4:
		return checkMessage(d.data, &pb.RaiseSafePointRequest{})
	case 8, 9: // A barrier and an ingestion.
		return d.err
	}
	return fmt.Errorf("the store command kind=%d is new", kind)
}

func checkEffects(d *decoder) error {
	const prewrite, lastOperation, leaderTimedPrewrite = 1, 4, 0x81
	for len(d.data) > 0 {
		operation := d.readFixed(1)[0]
		if operation > lastOperation && operation != leaderTimedPrewrite {
			return fmt.Errorf("the effect operation=%#x is new", operation)
		}
		d.readFixed(8) // The two timestamps.
		d.readVarint()
		isPrewrite := operation == prewrite || operation == leaderTimedPrewrite
		if isPrewrite { // The TTL, the primary key and the batch ids.
			d.readVarint()
			d.readBytes()
			d.readFixed(8 * d.readVarint())
		}
		for len(d.readBytes()) > 0 && d.err == nil {
			if !isPrewrite {
				continue
			}
			switch kind := d.readFixed(1)[0]; kind {
			case 1, 5: // A put with its value.
				d.readBytes()
			case 3, 4: // A deletion and a lock.
			default:
				return fmt.Errorf("the mutation kind=%d is new", kind)
			}
		}
	}
	return d.err
}
