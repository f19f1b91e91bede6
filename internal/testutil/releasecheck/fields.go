package releasecheck

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// releasedFields lists the field numbers of each message that the previous release replicates or stores.
var releasedFields = map[protoreflect.Name][]protoreflect.FieldNumber{
	"ChecksumCommand":       {1, 2},
	"ClusterSettings":       {1, 2, 3, 4, 150}, // Only `init` sets field 150, in a Genesis, which the previous release keeps verbatim.
	"DownStore":             {1, 2},
	"EntryId":               {1, 2},
	"FenceRecord":           {1, 2, 3, 4, 5, 6},
	"FinalLog":              {1, 2, 3, 4, 5, 6, 7},
	"FinalLogs":             {1},
	"Genesis":               {1, 2, 3},
	"HoldChange":            {1, 2, 3},
	"HoldRecord":            {1, 2, 3},
	"LogPosition":           {1, 2, 3, 4},
	"LogPositions":          {1, 2, 3, 4},
	"Membership":            {1, 2, 3, 4, 5, 6},
	"MetaCommand":           {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 30, 31, 32, 33, 50, 52, 60, 70},
	"MetaState":             {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 30, 31, 34, 60, 70},
	"MetaTick":              {1, 2, 3, 4, 5, 70, 71},
	"NodeRecord":            {1, 2, 3, 4, 5, 6, 7, 8, 9},
	"NodeRegistration":      {1, 2},
	"PeerFence":             {1, 2, 3},
	"PlacementGroup":        {1},
	"PlacementLayer":        {1},
	"PlacementLayout":       {1},
	"RaftLogEnd":            {1, 2, 3, 4, 5, 6, 20, 21},
	"RaiseSafePointRequest": {1, 2},
	"RangeDescriptor":       {1, 2, 3, 4, 5},
	"ResumptionRecord":      {1, 2, 3, 20},
	"SplitCommand":          {1, 2},
	"StopRecord":            {1, 2, 3},
	"TimestampSample":       {1, 2},
	"UpdateFencesRequest":   {1, 2, 3, 4},
	"WitnessSets":           {1, 2},
}

// checkMessage decodes data into message, and fails if it has a field that the previous release lacks.
func checkMessage(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return checkFields(message.ProtoReflect())
}

func checkFields(message protoreflect.Message) (err error) {
	for field, value := range message.Range {
		switch {
		case !slices.Contains(releasedFields[message.Descriptor().Name()], field.Number()):
			return fmt.Errorf("the field %s is set", field.FullName())
		case field.Message() == nil:
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = checkFields(value.List().Get(index).Message())
			}
		default:
			err = checkFields(value.Message())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
