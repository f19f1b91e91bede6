package version

// BackupIdentity makes meta reject the report of a continuous backup whose location another backup has. Before it, only the
// process checks that, at its start.
var BackupIdentity = Feature{Version3}

// UnorderedHoldCalls covers the fields with which meta recognizes a possible copy of a gateway's call about a hold.
var UnorderedHoldCalls = newSafetyFix(Version3, "a delayed request to a gateway cannot release a hold")

// TimestampBands covers Lineage.timestamp_band, and means that every oracle keeps to its band.
var TimestampBands = newSafetyFix(Version3, "a promoted or restored cluster rejects the feed cursors of its source without a cluster id")
