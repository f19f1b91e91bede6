package tikvcompat

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/admission"
)

type (
	commandRequest  = tikvpb.BatchCommandsRequest_Request
	commandResponse = tikvpb.BatchCommandsResponse_Response
)

// storeService is the only store that clients see. Its unary methods and BatchCommands share executeCommand.
type storeService struct {
	tikvpb.UnimplementedTikvServer
	Config
	epochRefusals  epochRefusalTable
	deletionTurns  [deletionTurnCount]deletionTurn // By the hash of the span.
	readBudget     admission.MemoryBudget
	unaryBudget    admission.MemoryBudget // Of the requests that are read from callers.
	streamBudget   admission.StreamBudget // Without an allowance.
	inspectionSlot *semaphore.Weighted
	probes         probeLimiter
}

// executeCommand answers request. An error must fail the call or the stream that carried it.
func (s *storeService) executeCommand(callCtx context.Context, request *commandRequest) (*commandResponse, error) {
	release, refusal := s.probes.admitCommand(s.Cluster.Router, request)
	if refusal != nil {
		time.Sleep(refusalDelay)
		return refusal, nil
	}
	defer release()
	ctx, cancel := context.WithTimeout(callCtx, s.RequestTimeout)
	defer cancel()
	response := &commandResponse{}
	switch command := request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{Get: s.getValue(ctx, command.Get)}
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{BatchGet: s.getValues(ctx, command.BatchGet)}
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{Scan: s.scanRange(callCtx, command.Scan)}
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		result, err := s.prewriteKeys(ctx, command.Prewrite)
		if err != nil {
			return nil, err
		}
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: result}
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchRollback{
			BatchRollback: s.rollBackKeys(ctx, command.BatchRollback),
		}
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{
			TxnHeartBeat: s.keepLockAlive(ctx, command.TxnHeartBeat),
		}
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{
			CheckTxnStatus: s.checkStatus(ctx, command.CheckTxnStatus),
		}
	case *tikvpb.BatchCommandsRequest_Request_DeleteRange:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_DeleteRange{
			DeleteRange: s.deleteRange(callCtx, command.DeleteRange),
		}
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		result, err := s.commitKeys(ctx, command.Commit)
		if err != nil {
			return nil, err
		}
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Commit{Commit: result}
	default:
		return answerMaintenanceCommand(request)
	}
	return response, nil
}

// answerMaintenanceCommand answers the commands that leave nothing to do, because stores resolve locks and collect
// garbage by themselves (invariant 3).
func answerMaintenanceCommand(request *commandRequest) (*commandResponse, error) {
	response := &commandResponse{}
	switch request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_ScanLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_ScanLock{ScanLock: &kvrpcpb.ScanLockResponse{}}
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_ResolveLock{ResolveLock: &kvrpcpb.ResolveLockResponse{}}
	case *tikvpb.BatchCommandsRequest_Request_GC:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_GC{GC: &kvrpcpb.GCResponse{}}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticRollback{
			PessimisticRollback: &kvrpcpb.PessimisticRollbackResponse{},
		}
	case *tikvpb.BatchCommandsRequest_Request_GetHealthFeedback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_GetHealthFeedback{
			GetHealthFeedback: &kvrpcpb.GetHealthFeedbackResponse{},
		}
	case *tikvpb.BatchCommandsRequest_Request_BroadcastTxnStatus:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BroadcastTxnStatus{
			BroadcastTxnStatus: &kvrpcpb.BroadcastTxnStatusResponse{},
		}
	case *tikvpb.BatchCommandsRequest_Request_Empty:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Empty{Empty: &tikvpb.BatchCommandsEmptyResponse{}}
	default:
		return refuseCommand(request)
	}
	return response, nil
}

// refuseCommand puts an error in the response type of request, because clients retry any other response.
func refuseCommand(request *commandRequest) (*commandResponse, error) {
	response := &commandResponse{}
	listErrors := func(feature string) []*kvrpcpb.KeyError {
		return []*kvrpcpb.KeyError{newAbortError(newUnsupportedError(feature))}
	}
	rawError := newRawAPIError()
	switch request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticLock{
			PessimisticLock: &kvrpcpb.PessimisticLockResponse{Errors: listErrors("pessimistic transactions")},
		}
	case *tikvpb.BatchCommandsRequest_Request_Flush:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Flush{
			Flush: &kvrpcpb.FlushResponse{Errors: listErrors("pipelined transactions")},
		}
	case *tikvpb.BatchCommandsRequest_Request_BufferBatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BufferBatchGet{
			BufferBatchGet: &kvrpcpb.BufferBatchGetResponse{Error: listErrors("pipelined transactions")[0]},
		}
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckSecondaryLocks{
			CheckSecondaryLocks: &kvrpcpb.CheckSecondaryLocksResponse{Error: listErrors("async commit")[0]},
		}
	case *tikvpb.BatchCommandsRequest_Request_Cleanup:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Cleanup{
			Cleanup: &kvrpcpb.CleanupResponse{Error: listErrors("the Cleanup command")[0]},
		}
	case *tikvpb.BatchCommandsRequest_Request_Coprocessor:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Coprocessor{
			Coprocessor: &coprocessor.Response{OtherError: newUnsupportedError("the coprocessor").Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawGet{
			RawGet: &kvrpcpb.RawGetResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawPut{
			RawPut: &kvrpcpb.RawPutResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchPut:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchPut{
			RawBatchPut: &kvrpcpb.RawBatchPutResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDelete{
			RawDelete: &kvrpcpb.RawDeleteResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchDelete:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchDelete{
			RawBatchDelete: &kvrpcpb.RawBatchDeleteResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawDeleteRange:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDeleteRange{
			RawDeleteRange: &kvrpcpb.RawDeleteRangeResponse{Error: rawError.Error()},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchGet{
			RawBatchGet: &kvrpcpb.RawBatchGetResponse{RegionError: newFinalRegionError(rawError)},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawScan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawScan{
			RawScan: &kvrpcpb.RawScanResponse{RegionError: newFinalRegionError(rawError)},
		}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchScan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchScan{
			RawBatchScan: &kvrpcpb.RawBatchScanResponse{RegionError: newFinalRegionError(rawError)},
		}
	default:
		return nil, status.Errorf(codes.Unimplemented, "perkv does not support the command %T", request.GetCmd())
	}
	return response, nil
}
