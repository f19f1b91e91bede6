# An empty store joined the cluster of a wrong `--join` address

**Found by** a model's review of [the client's check](client-stays-in-another-cluster.md); a model-run test with two real clusters reproduced it.

**How it showed.** One of three addresses belonged to another cluster, and the other two were down. The store joined the other cluster for good. If one
member of each answered, it exited and blamed its empty directory.

**Cause.** The store counted only the addresses that answered. The client's later check cannot help a node, which stores the cluster id.

**Fix.** An empty store joins only once most of its addresses answer with one cluster id, or that cluster lists them as present or former members. The list counts only
from a member with a leader, since a stray directory of an earlier cluster lists the same addresses. On a tie the store waits. `GetCluster` now returns the former
addresses, so one live member in an outdated `--join` still suffices.

**Not changed.** [An empty meta member](empty-meta-member-joins-another-cluster.md) still counts only answers.

**Cost.** An empty store waits, and logs why, if at least half of its addresses are silent and were never members under those names. One more round of requests
at a first start.

**Tests.** `TestEmptyStoreWaitsWhileOnlyAnotherClusterAnswers`, `TestEmptyStoreJoinsThroughTheLastOriginalMember`.
