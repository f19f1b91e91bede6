package gateway

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

// mutationOverhead estimates the bytes that a buffered mutation needs beyond its key and value.
const mutationOverhead = 160

func (s *service) BeginTransaction(
	ctx context.Context, request *pb.BeginTransactionRequest,
) (*pb.BeginTransactionResponse, error) {
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	transaction, err := database.BeginTransaction(ctx)
	if err != nil {
		return nil, err
	}
	open, err := s.transactions.addTransaction(transaction)
	if err != nil {
		transaction.Rollback()
		return nil, err
	}
	defer s.transactions.releaseTransaction(open)
	response := &pb.BeginTransactionResponse{TransactionId: open.id, StartTs: uint64(open.GetTimestamp())}
	if err = s.bufferMutations(open, request.Mutations); err == nil {
		response.Values, err = readValues(ctx, transaction, request.Keys)
	}
	if err != nil {
		s.transactions.endTransaction(open)
		return nil, err
	}
	response.CommitToken = formatCommitToken(transaction)
	return response, nil
}

func (s *service) BufferMutations(
	ctx context.Context, request *pb.BufferMutationsRequest,
) (*pb.BufferMutationsResponse, error) {
	response := &pb.BufferMutationsResponse{}
	return response, s.transactions.changeTransaction(ctx, request.TransactionId, func(open *openTransaction) error {
		if err := checkMutationIndex(request, open.mutationCount); err != nil {
			return err
		}
		if err := open.requestKeys.addRequest(request, open.mutationCount); err != nil {
			return err
		}
		if err := s.bufferMutations(open, request.Mutations); err != nil {
			return err
		}
		response.CommitToken = formatCommitToken(open.Transaction)
		return nil
	})
}

func (s *service) CommitTransaction(
	ctx context.Context, request *pb.CommitTransactionRequest,
) (*pb.CommitTransactionResponse, error) {
	response := &pb.CommitTransactionResponse{}
	return response, s.transactions.changeTransaction(ctx, request.TransactionId, func(open *openTransaction) error {
		defer s.transactions.endTransaction(open)
		if err := s.bufferMutations(open, request.Mutations); err != nil {
			return err
		}
		if err := checkMutationCount(request, open.mutationCount); err != nil {
			return err
		}
		commitTS, err := open.Commit(ctx)
		response.CommitTs = uint64(commitTS)
		return err
	})
}

func (s *service) RollbackTransaction(
	ctx context.Context, request *pb.RollbackTransactionRequest,
) (*pb.RollbackTransactionResponse, error) {
	err := s.transactions.changeTransaction(ctx, request.TransactionId, func(open *openTransaction) error {
		s.transactions.endTransaction(open)
		return nil
	})
	return &pb.RollbackTransactionResponse{}, err
}

func (s *service) ResolveCommit(
	ctx context.Context,
	request *pb.ResolveCommitRequest,
) (*pb.ResolveCommitResponse, error) {
	var token client.CommitToken
	if err := token.UnmarshalText([]byte(request.CommitToken)); err != nil {
		return nil, err
	}
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	commitTS, committed, err := database.ResolveCommit(ctx, token)
	return &pb.ResolveCommitResponse{Committed: committed, CommitTs: uint64(commitTS)}, err
}

// formatCommitToken returns "" before the first mutation.
func formatCommitToken(transaction *client.Transaction) string {
	token, err := transaction.GetCommitToken()
	if err != nil {
		return ""
	}
	return token.String()
}

// bufferMutations may leave a part of mutations in open, which the caller ends after an error.
func (s *service) bufferMutations(open *openTransaction, mutations []*pb.Mutation) error {
	for index, mutation := range mutations {
		size := mutationOverhead + 2*len(mutation.GetKey()) + len(mutation.GetSetValue()) + len(mutation.GetInsertValue())
		err := s.transactions.chargeBytes(open, int64(size))
		if err == nil {
			err = applyMutation(open.Transaction, mutation)
		}
		if err != nil {
			return fmt.Errorf("mutation %d rolled the transaction back: %w", index, err)
		}
		open.mutationCount++
	}
	return nil
}

func applyMutation(transaction *client.Transaction, mutation *pb.Mutation) error {
	switch action := mutation.GetAction().(type) {
	case *pb.Mutation_SetValue:
		return transaction.SetValue(mutation.Key, action.SetValue)
	case *pb.Mutation_InsertValue:
		return transaction.InsertValue(mutation.Key, action.InsertValue)
	case *pb.Mutation_DeleteKey:
		return transaction.DeleteKey(mutation.Key)
	case *pb.Mutation_LockKey:
		return transaction.LockKey(mutation.Key)
	}
	return fmt.Errorf("%w: it has no known action", client.ErrInvalidArgument)
}
