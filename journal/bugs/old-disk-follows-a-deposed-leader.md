# One old disk followed a deposed leader whose voters it had forgotten

- **Found by:** a model-run reading of the [lost-voter rules](lost-voter-counts-as-known.md), which asked how a commit can be replaced without a vote.
- **Symptom:** the disk of B lists the voters B, D and E, and D and E have fenced B. D has since replaced E with A, which deposed D and committed an entry with B.
  With A absent, B acknowledged the appends of D and attested its term. D could then overwrite the commit, or serve a stale read. Three replicas suffice.
- **Cause:** no voter on the disk was required, so only a response could suspend the replica. An append could precede that response, and after the loss of A
  nobody was queried at all. Vote requests carry the version of their membership for this reason, and appends do not.
- **Fix:** while a required peer has not responded, or after its loss, a store accepts appends and snapshots only from a leader that has responded. It attests only the term
  of the leader that it follows, because a request for an attestation names none.
- **Rejected:** suspending a replica until a majority of the voters on its disk have responded. One absent store without a shared range would then stop
  every range that has another voter down.
- **Cost:** in that state, the first message of a leader that has not responded is dropped, and causes a query. Other restarts are unaffected.
- **Test:** `TestOldDiskSupportsNoLeaderThatHasNotNamedItsVoters` failed without the rule with three voters, with five, and beside a lost holder.
