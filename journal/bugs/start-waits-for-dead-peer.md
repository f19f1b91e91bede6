# A node that started beside a dead peer served nothing for 10 s

**Found by** a model-run review of the documented limits.

**How it showed.** With one store dead, a restart of another left their common ranges unavailable for 10 s more.

**Cause.** `Host.Start` waited 10 s for every absent peer, whether or not it could hold a lost write.

**Fix.** A store waits only for peers that are not [fenced](../../docs/internals/replication.md#restarts), and for at most 0.5 s. After that
only the replicas that need the peer are suspended. A meta member starts once a majority of the stores has answered.
Fences need meta, which stops too when a whole cluster does. A gracefully stopped store therefore also saves a stop record: its log position,
its peers' positions and the version of its fence record. Each start raises that version, so an old image's record is invalid.
The cost is in [old-store-disk-votes.md](old-store-disk-votes.md).

**Tests.** `TestRestartBesideAnAbsentStoreNeedsNoOperator`, `TestMetaRecoversFromPowerLossWithoutOneMember`,
`TestGracefullyStoppedClusterStartsWithoutOneStore`, `TestOldImageOfAGracefulStopDoesNotVote`, `TestGracefulStopOfTheHolderHidesNoOldDisk`.
