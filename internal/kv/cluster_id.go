package kv

import (
	"strconv"
	"strings"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ParseClusterID decodes the 16 hexadecimal digits that `perkv status` prints, with or without "0x". It returns 0 for an empty text.
func ParseClusterID(text string) (uint64, error) {
	if strings.TrimSpace(text) == "" {
		return 0, nil
	}
	digits := strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x")
	clusterID, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 || clusterID == 0 {
		return 0, NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"cluster id %.64q is invalid: expected the 16 hexadecimal digits that `perkv status` prints after \"Cluster:\"", text)
	}
	return clusterID, nil
}
