# A briefly late meta member was reported as an outage for 10 s

**Found by** a model-run test of the operator's tools on real processes, in 4 of 4 runs.

**How it showed.** Two of three stores were down, and a meta follower paused for 0.3 s. For 10 s, `status` said that no transaction could start and advised
`declare-lost`, and `perkv_meta_is_leader` was 0, although meta served. On a busy machine `PerkvNoMetaLeader` fired.

**Cause.** The delay started a round of calls to the [witnesses](old-meta-disk-votes.md). The round kept recording the missing stores after the follower had
caught up and no request waited.

**Fix.** Missing witnesses are reported only while a request has been waiting for 0.4 s. In a real outage, the oracle's request for its next bound does.

**Cost.** Such an outage is reported 0.4 s later, when the oracle's bound runs out.

**Test.** `TestBrieflyMissingWitnessesAreNoMetaOutage`. Since [every change is witnessed](../witness-committee.md), two down stores of three are a real outage.
