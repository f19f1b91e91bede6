package groupcommit

import (
	"testing"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Package client tests batches on a cluster. This file covers what a client cannot send.

func TestIDFilterNeverAdmitsAnIDTwice(t *testing.T) {
	const idCount, reorderedCount = 1 << 20, 1 << 12
	filter := new(idFilter)
	for _, expected := range []bool{true, false} {
		for index := range kv.Timestamp(idCount) {
			id := 1<<60 + index ^ (reorderedCount - 1) // Each block arrives in descending order.
			if isAdmitted := filter.admitID(id); isAdmitted != expected {
				t.Fatalf("id=%d is_admitted=%t: expected %t", id, isAdmitted, expected)
			}
		}
	}
}

func TestMalformedRequestIsRefused(t *testing.T) {
	valid := &pb.BatchOperation{Key: []byte("key")}
	for name, test := range map[string]struct {
		request  *pb.ExecuteBatchRequest
		expected pb.Code
	}{
		"no id":        {&pb.ExecuteBatchRequest{Operations: []*pb.BatchOperation{valid}}, pb.Code_CODE_INVALID_ARGUMENT},
		"no operation": {&pb.ExecuteBatchRequest{BatchId: 1}, pb.Code_CODE_INVALID_ARGUMENT},
		"home index": {
			&pb.ExecuteBatchRequest{BatchId: 1, HomeIndex: 1, Operations: []*pb.BatchOperation{valid}},
			pb.Code_CODE_INVALID_ARGUMENT,
		},
		"unknown kind": {
			&pb.ExecuteBatchRequest{BatchId: 1, Operations: []*pb.BatchOperation{{Kind: 99, Key: valid.Key}}},
			pb.Code_CODE_INVALID_ARGUMENT,
		},
		"size": {
			&pb.ExecuteBatchRequest{
				BatchId: 1, Operations: []*pb.BatchOperation{{Key: valid.Key, Value: make([]byte, batch.MaxSize)}},
			},
			pb.Code_CODE_TOO_LARGE,
		},
	} {
		if err := new(member).initialize(test.request, nil); !kv.HasCode(err, test.expected) {
			t.Errorf("%s: err=%v: expected %s", name, err, test.expected)
		}
	}
}
