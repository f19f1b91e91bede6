package version

// RemovalKeepsDisk ends the declaration of a loss that MetaCommand.request_removal implies for a store that is down. Until then, a
// meta leader of this build precedes that command with a tick that does not list the store as down.
var RemovalKeepsDisk = newSafetyFix(Version3, "`node remove` and changes of replicas cannot lose a commit beside an old disk")

// RecordedVoters means that every store records log positions before a change of the voters ends. Until then, a restarted replica also
// waits at any sign that its voters were replaced.
var RecordedVoters = Feature{Version3}
