package transport

import (
	"crypto/sha256"
	"encoding/base32"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ClientHoldPrefix starts the name of every hold that a read-only client may set or delete.
const ClientHoldPrefix = "client/"

// MaxClientHoldTTL is the longest time for which such a hold outlives its client.
const MaxClientHoldTTL = 3 * time.Minute

// MaxReadOnlyGCDelay is the longest time beyond the GC retention for which a read-only client keeps a timestamp readable.
const MaxReadOnlyGCDelay = 24 * time.Hour

// ClientNameSeparator precedes the optional client name at the end of the name of such a hold.
const ClientNameSeparator = "@"

// GetClientHoldName returns the name of the hold that ownerSecret controls. A status shows the name, but not the secret.
func GetClientHoldName(ownerSecret string) string {
	digest := sha256.Sum256([]byte(ownerSecret))
	return ClientHoldPrefix + base32.StdEncoding.EncodeToString(digest[:15])
}

// getRequiredRole returns the lowest role that may call method.
func getRequiredRole(method Method) security.Role {
	switch method {
	case MethodGet, MethodScan, MethodGetTimestamps, MethodLocateRanges, MethodGetCluster, MethodGetNodes,
		MethodGetStatus, MethodGetHistory, MethodListRanges, MethodSetHold, MethodDeleteHold, MethodAttestTerm, MethodRelayTimestamps,
		MethodForward, MethodPing, MethodReadChanges, MethodAttestRangeTerms:
		return security.RoleReadOnly
	case MethodPrewrite, MethodCommit, MethodRollback, MethodResolveLocks, MethodCheckStatus, MethodKeepAlive,
		MethodResolveBatch, MethodExecuteBatch, MethodCommitOnePhase, MethodPrewriteOperations, MethodCommitOperations,
		MethodReserveKeys, MethodReleaseKeys, MethodSplitRange,
		MethodScatterRanges, MethodLoadRows, MethodReserveLockMemory, MethodPauseWrites, MethodReportBackup:
		return security.RoleClient
	case MethodInit, MethodAdvanceOracle, MethodRemoveNode, MethodChangeReplicas, MethodTransferLeader,
		MethodCheckRange, MethodRaiseSafePoint, MethodDeclareNodeLost, MethodDeclareMemberLost,
		MethodChangeSetting, MethodMaintainNode, MethodAcknowledgeIncidents, MethodFinalizeUpgrade,
		MethodSetRestoreState, MethodReportRestore, MethodRecordLineage:
		return security.RoleAdmin
	case MethodInspectStore, MethodRebuildRanges, MethodScanTransactions, MethodSealStore, MethodRecordRecovery, MethodInspectMember,
		MethodRebuildMeta:
		return security.RoleAdmin
	default:
		return security.RoleNode
	}
}

// isPriorityMethod reports whether method finishes work or keeps the cluster running. New work cannot exhaust the
// handler budget of these methods.
func isPriorityMethod(method Method) bool {
	switch method {
	case MethodCommit, MethodRollback, MethodResolveLocks, MethodCheckStatus, MethodKeepAlive, MethodResolveBatch,
		MethodYieldClaim, MethodUpdatePriority, MethodPauseWrites,
		MethodReleaseKeys, MethodStoreHeartbeat, MethodGetTimestamps, MethodUpdateFences, MethodGetMetaPositions:
		return true
	default:
		return method >= FirstMetaPeerMethod
	}
}

// isBootstrapMethod reports whether a caller without a cluster id may use method.
func isBootstrapMethod(method Method) bool {
	return method == MethodGetCluster || method == MethodInit || method == MethodInspectStore || method == MethodInspectMember ||
		method >= FirstMetaPeerMethod && method < FirstRaftMethod
}

// authorizeFrame checks the caller's role and cluster id. It runs for each frame, because either side may learn its
// cluster id after the handshake.
func (c *serverConnection) authorizeFrame(header FrameHeader) error {
	if c.role != security.RoleNode {
		requiredRole := getRequiredRole(header.Method)
		if header.Kind == FrameMessage {
			requiredRole = security.RoleNode
		}
		if c.role < requiredRole {
			return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
				"this request requires the %s role: the caller's certificate has the %s role (method=%d)",
				requiredRole, c.role, header.Method)
		}
	}
	if err := c.checkCallerEpoch(); err != nil {
		return err
	}
	localClusterID := c.server.clusterID.Load()
	if c.clusterID != 0 || isBootstrapMethod(header.Method) {
		return checkClusterID(c.clusterID, localClusterID)
	}
	code := pb.Code_CODE_WRONG_CLUSTER
	if localClusterID == 0 {
		code = pb.Code_CODE_NOT_INITIALIZED
	}
	return kv.NewError(code, "method %d requires a cluster id: the caller presented none", header.Method)
}

// authorizeRequest applies the rules that depend on the content of request. It marks the hold of a read-only caller.
func authorizeRequest(role security.Role, method Method, request Message) error {
	if role > security.RoleReadOnly || method != MethodSetHold && method != MethodDeleteHold {
		return nil
	}
	change, ok := request.(interface {
		GetName() string
		GetOwnerSecret() string
	})
	if !ok || !isOwnHold(change.GetName(), change.GetOwnerSecret()) {
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
			"the %s role may change only the %q hold of its own open snapshots", role, ClientHoldPrefix)
	}
	if hold, ok := request.(*pb.Hold); ok {
		if hold.TtlMs > uint64(MaxClientHoldTTL.Milliseconds()) {
			return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
				"hold has ttl_ms=%d: the %s role may set at most %s", hold.TtlMs, role, MaxClientHoldTTL)
		}
		hold.IsCallerReadOnly = true
	}
	return nil
}

func isOwnHold(name, ownerSecret string) bool {
	ownedName, _, _ := strings.Cut(name, ClientNameSeparator)
	return ownedName == GetClientHoldName(ownerSecret)
}
