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

func TestMalformedPairIsRejected(t *testing.T) {
	operations := []*pb.BatchOperation{{Key: []byte("queued")}, {Key: []byte("partner")}, {Key: []byte("queued"), ResultIndexes: []int64{-1}}}
	for name, request := range map[string]*pb.ExecuteBatchRequest{
		"no id":          {Operations: operations[:2], PartnerOperationNumber: 2, SharedHomeKey: []byte("anchor")},
		"partner number": {BatchId: 1, Operations: operations[:2], PartnerOperationNumber: 3, SharedHomeKey: []byte("anchor")},
		"home index":     {BatchId: 1, Operations: operations[:2], PartnerOperationNumber: 2, HomeIndex: 2, SharedHomeKey: []byte("anchor")},
		"one key":        {BatchId: 1, Operations: operations[:2], PartnerOperationNumber: 1, SharedHomeKey: []byte("anchor")},
		"result index":   {BatchId: 1, Operations: operations, PartnerOperationNumber: 2, SharedHomeKey: []byte("anchor")},
		"no anchor":      {BatchId: 1, Operations: operations[:2], PartnerOperationNumber: 2},
	} {
		if err := new(Executor).ExecuteBatch(t.Context(), request, nil); !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			t.Errorf("%s: err=%v: expected CODE_INVALID_ARGUMENT", name, err)
		}
	}
}
