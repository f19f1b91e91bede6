# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. Its figures are those of
its time; [docs/](../docs) has the current ones. [bugs/](bugs) has one entry for each bug, and [its README](bugs/README.md) has the earliest ones.

## Transactions

- [client](client.md): Timestamps, routing and two-phase commit in the client.
- [deferred-resolutions](deferred-resolutions.md): Secondary commits that share an entry.
- [hot-keys](hot-keys.md): Batches and reservations on contended keys.
- [fast-path](fast-path.md): One-phase commits, and batches that their client coordinates.
- [queued-commits](queued-commits.md): Hot keys on the fast path.
- [hot-pairs](hot-pairs.md): Batches with two hot keys, pipelined rounds, and hot keys after a stall.
- [transaction-cpu](transaction-cpu.md): What limits three saturated stores, and the CPU time of clients and of apply.
- [client-cpu](client-cpu.md): What bounds one busy client, and the comparison with PostgreSQL.
- [entry-cpu](entry-cpu.md): Routine Raft messages without package raft, and other costs of an entry that is not batched.
- [sequenced-values](sequenced-values.md): Sequence numbers and running balances in batches.
- [sequenced-rounds](sequenced-rounds.md): The waits of a round, a home and a pair, and a counter that commits with its balance.
- [hot-key-leads](hot-key-leads.md): Suspected starvation on hot keys that did not repeat.
- [overlap-agreement](overlap-agreement.md): How clients agree on the home of overlapping batches.
- [reader-waits](reader-waits.md): How readers pass undecided locks.
- [commit-outcomes](commit-outcomes.md): Commit tokens that outlive version GC.
- [change-feed](change-feed.md): A feed as a series of snapshot reads.
- [revert](revert.md): Undoing a time window beside running writers.
- [overload](overload.md): The limit on a client's calls in flight.
- [packet-budget](packet-budget.md): Why clients wait before they write, and Raft loops before they propose, with 60 stores.
- [network-waits](network-waits.md): What each of those waits costs, and when it pays.
- [pacing](pacing.md): When Raft loops and connections collect their work, and what that gains.
- [admission](admission.md): One package for load and memory, and clients under a flood.
- [faults-in-virtual-time](faults-in-virtual-time.md): Why a rolling restart and a paused zone delay calls at 80% of the capacity.
- [load-tests-on-a-starved-host](load-tests-on-a-starved-host.md): The load tests after the retry budgets, beside the release.
- [overload-on-idle-cores](overload-on-idle-cores.md): Surges and faults with 48 clients, and the growth of a limit.
- [backlogs](backlogs.md): Failovers and bursts drain in order, in the client.
- [success-paid-retries](success-paid-retries.md): A limit and retry budgets that hold for one client and for hundreds.
- [deadlines](deadlines.md): How a request carries its remaining time, and what its expiry may not touch.
- [priorities](priorities.md): Reports and retention jobs yield to payments.

## Storage

- [version-gc](version-gc.md): Fewer compactions and scans as data grows.
- [long-run](long-run.md): Failed calls after a restart, the build with cgo, and the size of flushes.
- [aged-latency](aged-latency.md): The tail on 40 million wallets: run queues, the block cache, the collector and cold caches.
- [storage-layout](storage-layout.md): Versions in Pebble, and locks in memory.
- [deferred-apply](deferred-apply.md): Followers apply effects in bulk.
- [empty-spans](empty-spans.md): Scans skip the deleted rows at the head of a queue.
- [disk-reads](disk-reads.md): Cold caches, absent keys, and reads that reach the disk.
- [memtable-filter](memtable-filter.md): Point reads skip the memtables.
- [garbage-collector](garbage-collector.md): Go's collector and Pebble's block cache.
- [bulk-load](bulk-load.md): Rows that are replicated as tables.
- [wide-workloads](wide-workloads.md): Other workloads, and Pebble's options.

## Replication and recovery

- [shared-log](shared-log.md): One Raft log for all groups of a node.
- [proposal-batching](proposal-batching.md): Several commands in one Raft entry.
- [eager-followers](eager-followers.md): Appends go at once only to a quorum.
- [side-workloads](side-workloads.md): Contended keys, large batches, orphaned locks, bulk deletes and blind writes after the new request path.
- [read-confirmation](read-confirmation.md): Confirming leadership for reads.
- [failure-detection](failure-detection.md): Heartbeats between nodes, and idle groups.
- [failover-at-scale](failover-at-scale.md): The waits of a failover on 60 stores.
- [blocking-syncs](blocking-syncs.md): Syncs that release their processor, and what gained nothing with 24 stores.
- [catch-up](catch-up.md): A store that returns, and a store that stops.
- [restart-rules](restart-rules.md): What a restarted voter must know before it counts.
- [changing-voters-and-restarts](changing-voters-and-restarts.md): The restart rules beside changing voters, and which faults wait longer.
- [recorded-voters](recorded-voters.md): Why replaced voters cannot return, and which restart rules that replaced.
- [restart-search](restart-search.md): A search for lost commits and hangs that runs the product's own code.
- [restart-storms](restart-storms.md): Bounds on the work that a restart causes, and the cost of six meta members.
- [witness-committee](witness-committee.md): The stores that witness every change of meta.
- [incidents](incidents.md): Reporting the losses that no protocol prevents.
- [lost-majority](lost-majority.md): Rebuilding ranges and meta after a majority of their disks is lost.
- [excluded-replicas](excluded-replicas.md): When a store may delete a replica that its range has excluded.
- [discarded-replicas](discarded-replicas.md): A full store deletes a lagging replica before it takes the snapshot.
- [recovery-report](recovery-report.md): How a recovery finds every damaged transaction.

## Meta and the network

- [oracle](oracle.md): The timestamp oracle, safe points and the meta group.
- [read-attestation](read-attestation.md): The client confirms its reads with the followers.
- [oracle-confirmation](oracle-confirmation.md): Confirming the oracle's term, and limiting its request rate.
- [oracle-pacing](oracle-pacing.md): The queue of packets in front of the oracle, with a hundred callers.
- [placement](placement.md): Replicas and leaders over stores and zones.
- [reported-silence](reported-silence.md): Why a lost zone cost several timeouts in turn.
- [node-health](node-health.md): Finding slow nodes, and moving leaders off them.
- [transport](transport.md): Framed, multiplexed TCP.
- [tls-cost](tls-cost.md): The cost of mutual TLS.

## Front ends

- [gateway](gateway.md): The gRPC and HTTP gateway.
- [gateway-mutation-count](gateway-mutation-count.md): Why the caller counts a transaction's mutations.
- [tikv-front-end](tikv-front-end.md): Serving unmodified TiKV clients.
- [delete-range-progress](delete-range-progress.md): Why a `DeleteRange` pauses writes.

## Operation

- [rolling-upgrades](rolling-upgrades.md): One cluster version, finalized in two steps.
- [live-settings](live-settings.md): Settings of a running cluster, and node maintenance.
- [backup](backup.md): Backup and restore at one snapshot.
- [continuous-backup](continuous-backup.md): The log of a continuous backup, restore to a time, and the standby.
- [backup-evidence](backup-evidence.md): What a backup accepts as evidence of its end and of its location.
- [dashboard](dashboard.md): The read-only status page.
- [events](events.md): Slow calls, and a day of history outside Raft.
- [local-cluster](local-cluster.md): Finding the processes of a local cluster.

## Measurements

- [load-generator](load-generator.md): The wallet benchmark.
- [earlier-figures](earlier-figures.md): Measurements that the manual has replaced.
- [baseline](baseline.md): The first version that ran the wallet mix.
- [single-machine](single-machine.md): The wallet mix on one machine, against the roofline.
- [scale](scale.md): The wallet mix on many machines.
- [separate-machines](separate-machines.md): The new request path with real round trips, on 12 and 60 stores.
- [time-breakdown](time-breakdown.md): Where the time goes on 60 stores, beside the hardware's limit.
- [cost-of-fixes](cost-of-fixes.md): What the bug fixes cost under load.
- [hot-key-fixes-cost](hot-key-fixes-cost.md): What the fixes of hot keys cost.
- [release-comparison](release-comparison.md): The wallet mix against the release and the first version, and what slowed a single client.

## Code and tests

- [manual-trial](manual-trial.md): A model-run trial of the manual, without the source code.
- [layout](layout.md): The division of the packages, and the test tiers.
- [simulation](simulation.md): The simulation and the history checker.
- [faults](faults.md): Faults on real processes, and admission control.
- [independent-check](independent-check.md): A second recorder and checker, and its runs.
- [recovery-check](recovery-check.md): An independent check of recovery and the change feed, and the proof of `complete_ts`.
- [changed-tests](changed-tests.md): Released tests that changed, and their successors.
