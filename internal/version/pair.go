package version

import pb "github.com/perkv/perkv/proto/perkvpb"

// Pair is the decoded form of pb.ClusterVersion. Version1 <= Active <= Required, and neither field ever decreases.
type Pair struct {
	Active   Version // The features up to this version are in use.
	Required Version // A binary that does not support this version is rejected.
}

// NewPair returns the pair of a cluster that has finalized v.
func NewPair(v Version) Pair { return Pair{v, v} }

// DecodePair returns the pair in message, which may be nil.
func DecodePair(message *pb.ClusterVersion) Pair {
	return Pair{Decode(message.GetActive()), Decode(max(message.GetActive(), message.GetRequired()))}
}

// Encode returns the protobuf form of p.
func (p Pair) Encode() *pb.ClusterVersion {
	return &pb.ClusterVersion{Active: uint32(p.Active), Required: uint32(p.Required)}
}

// Merge returns the maximum of p and other in each field.
func (p Pair) Merge(other Pair) Pair {
	return Pair{max(p.Active, other.Active), max(p.Required, other.Required)}
}

// IsSupportedBy reports whether the binary of node, which is nil for a release without negotiation, may run in a cluster at p.
func (p Pair) IsSupportedBy(node *pb.NodeVersion) bool {
	return Decode(node.GetMinSupported()) <= p.Active && p.Required <= Decode(node.GetMaxSupported())
}

// NewNodeVersion returns the report of a node of this build that supports the versions up to maxSupported.
func NewNodeVersion(maxSupported Version) *pb.NodeVersion {
	return &pb.NodeVersion{MinSupported: uint32(Oldest), MaxSupported: uint32(maxSupported)}
}
