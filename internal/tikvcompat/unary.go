package tikvcompat

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// These methods serve the clients that do not use BatchCommands.

// executeUnary runs request as a command, and extracts its response with getResponse.
func executeUnary[Response any](
	ctx context.Context, s *storeService, request commandRequest, getResponse func(*commandResponse) Response,
) (Response, error) {
	ctx, charge := s.readBudget.StartCharge(ctx)
	defer charge.Release()
	response, err := s.executeCommand(ctx, &request)
	return getResponse(response), err
}

func (s *storeService) KvGet(ctx context.Context, request *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Get{Get: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetGet)
}

func (s *storeService) KvBatchGet(
	ctx context.Context, request *kvrpcpb.BatchGetRequest,
) (*kvrpcpb.BatchGetResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_BatchGet{BatchGet: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetBatchGet)
}

func (s *storeService) KvScan(ctx context.Context, request *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Scan{Scan: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetScan)
}

func (s *storeService) KvPrewrite(
	ctx context.Context, request *kvrpcpb.PrewriteRequest,
) (*kvrpcpb.PrewriteResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetPrewrite)
}

func (s *storeService) KvCommit(ctx context.Context, request *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Commit{Commit: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetCommit)
}

func (s *storeService) KvBatchRollback(
	ctx context.Context, request *kvrpcpb.BatchRollbackRequest,
) (*kvrpcpb.BatchRollbackResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_BatchRollback{BatchRollback: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetBatchRollback)
}

func (s *storeService) KvTxnHeartBeat(
	ctx context.Context, request *kvrpcpb.TxnHeartBeatRequest,
) (*kvrpcpb.TxnHeartBeatResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_TxnHeartBeat{TxnHeartBeat: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetTxnHeartBeat)
}

func (s *storeService) KvCheckTxnStatus(
	ctx context.Context, request *kvrpcpb.CheckTxnStatusRequest,
) (*kvrpcpb.CheckTxnStatusResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_CheckTxnStatus{CheckTxnStatus: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetCheckTxnStatus)
}

func (s *storeService) KvDeleteRange(
	ctx context.Context, request *kvrpcpb.DeleteRangeRequest,
) (*kvrpcpb.DeleteRangeResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_DeleteRange{DeleteRange: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetDeleteRange)
}

func (s *storeService) KvScanLock(
	ctx context.Context, request *kvrpcpb.ScanLockRequest,
) (*kvrpcpb.ScanLockResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_ScanLock{ScanLock: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetScanLock)
}

func (s *storeService) KvResolveLock(
	ctx context.Context, request *kvrpcpb.ResolveLockRequest,
) (*kvrpcpb.ResolveLockResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_ResolveLock{ResolveLock: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetResolveLock)
}
