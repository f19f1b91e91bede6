package version

// SequencedRounds covers sequenced inserts in a request with a queued key, OperationsRequest.companion_operation_number, and sequenced
// inserts and appended results in the batches of a pair.
var SequencedRounds = Feature{Version3}
