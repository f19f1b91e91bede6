# An empty meta member joined the cluster of a wrong `--join` address

- **Found by:** a model's search for relatives of [the same bug in stores](empty-store-joins-another-cluster.md); a test in virtual time reproduced it.
- **Symptom:** one of three addresses belonged to another cluster, and the other two were silent. The member joined the other cluster. A client with
  only its own cluster's addresses then read and committed there.
- **Cause:** the member counted only the addresses that answered.
- **Wrong guess:** that the stores' rule cannot apply, because the second member of a group that grows from one to three sees the same answers. It can wait for the third.
- **Fix:** most of the other addresses must answer with the cluster's id, be among its present or former members, or answer as empty. `--cluster-id` replaces that count, for stores too,
  and `Config.ClusterID` the client's. The check uses only messages of the previous release, so it works in a mixed cluster.
- **Relatives, each reproduced:**
  - Counting every empty member let two founders of a new cluster follow one wrong address together. Empty members now count only if `--join` names most of the cluster's members.
  - The request to join went to the leader's address without a cluster id. Another cluster that had taken that address accepted it. It now presents the id.
  - `init` of a new cluster could make a waiting member its first founder. That member now checks its own `--join` first.
  - Two addresses of one foreign member, such as `localhost` and `127.0.0.1`, outvoted a silent address. A model-run review found that on real processes. An empty meta member now counts
    each member once (`TestAliasesOfOneMemberConfirmItsClusterOnce`). Stores and clients still count addresses, because their answers do not identify the member.
  - `init` at an empty member with `--cluster-id` said that the cluster was already initialized. It now names the flag.
- **Stores and clients** present the id before they follow any address, and an empty store already waited. The test of the reused address passes for both without a change.
- **Remaining, without a cluster id:** two empty members whose third address is another cluster's only member look like its growth. A list that mostly names another cluster
  selects it. A new client that reaches only a foreign endpoint [uses it](client-stays-in-another-cluster.md), because one reachable endpoint must suffice.
- **Cost:** growth from one member to three needs both new members running, or `--cluster-id`. One more request at a first start.
- **Tests:** `test/scenarios/foreign_join_test.go`, and `TestClusterIDSelectsTheClusterOfEveryCommand` on real processes. `TestEmptyMetaMemberWaitsWhileOnlyAnotherClusterAnswers`
  was an expected failure. With the old `findCluster`, it and the five other tests of joining without a cluster id fail in 5 of 5 runs.
