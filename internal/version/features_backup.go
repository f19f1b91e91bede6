package version

// BackupIdentity makes meta reject the report of a continuous backup whose location another backup has. Before it, only the
// process checks that, at its start.
var BackupIdentity = Feature{Version3}
