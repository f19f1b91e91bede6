package kv

import (
	"cmp"
	"strings"
	"time"
)

const (
	// ConsumerTimeout is the time after its last request for which the metrics of a store show a consumer of a change feed.
	ConsumerTimeout = time.Minute
	// MaxConsumerLabelCount and maxConsumerLabelSize bound the memory and the labels of those metrics.
	MaxConsumerLabelCount, maxConsumerLabelSize = 1024, 128
)

// GetConsumerLabel returns the value of the label "consumer" for holdName, which may be empty. The result does not alias holdName.
func GetConsumerLabel(holdName string) string {
	return cmp.Or(strings.Clone(strings.ToValidUTF8(holdName[:min(len(holdName), maxConsumerLabelSize)], "?")), "unnamed")
}
