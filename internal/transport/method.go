package transport

// Method selects a handler. The values are part of the wire format.
type Method uint8

// Methods that stores serve.
const (
	MethodGet            Method = 1  // GetRequest, GetResponse.
	MethodScan           Method = 2  // ScanRequest, ScanResponse.
	MethodPrewrite       Method = 3  // PrewriteRequest, PrewriteResponse.
	MethodCommit         Method = 4  // CommitRequest, CommitResponse.
	MethodRollback       Method = 5  // RollbackRequest, Empty.
	MethodResolveLocks   Method = 6  // ResolveLocksRequest, Empty.
	MethodCheckStatus    Method = 7  // CheckStatusRequest, CheckStatusResponse.
	MethodKeepAlive      Method = 8  // KeepAliveRequest, Empty.
	MethodResolveBatch   Method = 9  // ResolveBatchRequest, ResolveBatchResponse.
	MethodSplitRange     Method = 10 // SplitRangeRequest, Empty.
	MethodChangeReplicas Method = 11 // ChangeReplicasRequest, Empty.
	MethodTransferLeader Method = 12 // TransferLeaderRequest, Empty.
	MethodCheckRange     Method = 13 // CheckRangeRequest, CheckRangeResponse.
	MethodGetChecksum    Method = 14 // GetChecksumRequest, ReplicaChecksum.
	MethodRaiseSafePoint Method = 15 // RaiseSafePointRequest, RaiseSafePointResponse.
	MethodLoadRows       Method = 20 // LoadRowsRequest, Empty.

	MethodPauseWrites       Method = 24 // PauseWritesRequest, Empty.
	MethodReserveLockMemory Method = 27 // ReserveLockMemoryRequest, Empty.

	MethodAttestRangeTerms Method = 46 // AttestRangeTermsRequest, AttestRangeTermsResponse.

	MethodReadChanges Method = 53 // ReadChangesRequest, ReadChangesResponse.

	MethodSetRestoreState Method = 58 // SetRestoreStateRequest, SetRestoreStateResponse.

	MethodRelayTimestamps  Method = 30 // GetTimestampsRequest, GetTimestampsResponse.
	MethodProbeStore       Method = 29 // Empty, ProbeStoreResponse.
	MethodGetMetaPositions Method = 31 // MetaPositionsRequest, LogPositions.
)

// Methods of batches and reservations, which stores serve.
const (
	MethodExecuteBatch Method = 32
	MethodReserveKeys  Method = 33
	MethodReleaseKeys  Method = 34

	MethodYieldClaim     Method = 35 // YieldClaimRequest, Empty.
	MethodUpdatePriority Method = 36 // UpdatePriorityRequest, UpdatePriorityResponse.

	MethodCommitOnePhase     Method = 37 // PrewriteRequest, PrewriteResponse. It is not idempotent: a caller sends each start_ts once.
	MethodPrewriteOperations Method = 38 // OperationsRequest, ExecuteBatchResponse.
	MethodCommitOperations   Method = 39 // The same. It is not idempotent either.
)

// Methods of a recovery from a lost majority. Stores serve the first four, and meta members the others.
const (
	MethodInspectStore     Method = 21 // InspectStoreRequest, InspectStoreResponse.
	MethodRebuildRanges    Method = 22 // RebuildRangesRequest, Empty.
	MethodScanTransactions Method = 23 // ScanTransactionsRequest, ScanTransactionsResponse.
	MethodSealStore        Method = 57 // SealStoreRequest, InspectStoreResponse.
	MethodRecordRecovery   Method = 95 // RecordRecoveryRequest, RangeRecovery.
	MethodInspectMember    Method = 96 // Empty, InspectMemberResponse. Any member serves it.
	MethodRebuildMeta      Method = 99 // RebuildMetaRequest, Empty. Any member serves it.
)

// Methods that both stores and meta members serve. See Server.EnableForwarding.
const (
	MethodForward Method = 60 // A call for another node, and its reply.
	MethodPing    Method = 61 // Empty, Empty.
)

// Methods that meta members serve.
const (
	MethodGetCluster       Method = 64 // GetClusterRequest, GetClusterResponse.
	MethodInit             Method = 65 // InitRequest, GetClusterResponse.
	MethodGetTimestamps    Method = 66 // GetTimestampsRequest, GetTimestampsResponse.
	MethodAdvanceOracle    Method = 67 // AdvanceOracleRequest, Empty.
	MethodLocateRanges     Method = 68 // LocateRangesRequest, LocateRangesResponse.
	MethodGetNodes         Method = 69 // GetNodesRequest, GetNodesResponse.
	MethodRegisterStore    Method = 70 // RegisterStoreRequest, RegisterStoreResponse.
	MethodStoreHeartbeat   Method = 71 // StoreHeartbeatRequest, StoreHeartbeatResponse.
	MethodAllocateRangeIDs Method = 72 // AllocateRangeIdsRequest, AllocateRangeIdsResponse.
	MethodSetHold          Method = 73 // Hold, SetHoldResponse.
	MethodDeleteHold       Method = 74 // DeleteHoldRequest, Empty.
	MethodRemoveNode       Method = 75 // RemoveNodeRequest, Empty.
	MethodScatterRanges    Method = 76 // ScatterRangesRequest, ScatterRangesResponse.
	MethodGetStatus        Method = 77 // Empty, GetStatusResponse.
	MethodListRanges       Method = 78 // ListRangesRequest, ListRangesResponse.
	MethodChangeSetting    Method = 85 // ChangeSettingRequest, ClusterSettings.
	MethodMaintainNode     Method = 86 // MaintainNodeRequest, MaintainNodeResponse.
	MethodGetHistory       Method = 87 // GetHistoryRequest, GetHistoryResponse. Any member serves it.
	MethodPullHistory      Method = 88 // PullHistoryRequest, HistoryBlocks. Any member serves it.
	MethodAttestTerm       Method = 90 // AttestTermRequest, Empty.
	MethodUpdateFences     Method = 91 // UpdateFencesRequest, UpdateFencesResponse.
	MethodDeclareNodeLost  Method = 92 // DeclareNodeLostRequest, Empty.

	MethodDeclareMemberLost   Method = 93 // DeclareNodeLostRequest, Empty. Any member serves it.
	MethodReportMetaPositions Method = 94 // MetaPositionsRequest, LogPositions to save. Any member serves it.

	MethodReportIncident       Method = 97  // IncidentReport, Empty.
	MethodAcknowledgeIncidents Method = 98  // AcknowledgeIncidentsRequest, Empty.
	MethodFinalizeUpgrade      Method = 104 // Empty, ClusterVersion.

	MethodRecordLineage Method = 109 // Lineage, Empty.
	MethodReportBackup  Method = 110 // ReportBackupRequest, BackupAttestation.
	MethodReportRestore Method = 111 // RestoreRecord, Empty.
)

// Methods from FirstMetaPeerMethod up are defined by package meta, and those from FirstRaftMethod up by package
// multiraft. Only nodes may call them.
const (
	FirstMetaPeerMethod Method = 112
	FirstRaftMethod     Method = 128
)
