# Commits that began during the outage of one range blocked keys of healthy ranges

- **Found by:** a model-run tester, on real processes with 5 stores.
- **Symptom:** a transfer began after its payee's range had lost its majority, and failed. Reads and writes of the payer, in a healthy range, then timed out until that outage ended. A native
  client did that for about a second after the fault if it was busy with other ranges. A TiKV client did it at any time.
- **Cause:** a secondary's lock was taken, or a commit sent, without evidence that the primary's range had a quorum. Only that range can then remove the lock.
  - A coordinator sent no probe while 8 one-phase commits were in progress in *any* range.
  - The TiKV front end prewrote all ranges in parallel. Unlike a native coordinator, it cannot roll a secondary back alone: another front end may have completed the same request.
- **Fix:** a probe is omitted only if, within the lock TTL, a quorum has confirmed a response of the primary's leader store, and one of a range with the same voter stores. The front end requires
  a response of the range itself, or has a quorum confirm it before it locks a key in another. It also waits for ranges that are known to fail, as native commits do.
- **Rejected:** taking any recent frames of the range's stores as evidence misses a partition between stores. The first fix required a response of the range itself. With 1,200 ranges on 9 stores, that
  cost 1.7 frames of the stores for a transfer (13.2 against 11.5) and a tenth of their allocations, and the cost grew with the number of ranges. The front end shared the evidence too at first. A tester then moved an
  idle range: its cached voters kept their evidence fresh, and 9 of 9 transactions blocked a healthy key 5 s into its outage.
- **Cost:** one status request for a commit without that evidence, which is rare for a busy client, because placement bounds the number of voter sets. A TiKV prewrite with keys outside the primary's range
  takes two more round trips if that range was idle for a lock TTL. A leader that is cut off from only one of its voter sets can still receive a commit, whose keys then wait for that range's election.
- **Tests:** `TestRecentQuorumNeedsEvidenceOfTheLeaderAndOfTheVoterSet`, `TestClientThatIsBusyInOtherRangesSendsNoCommitIntoAnOutage`, `TestExternalPrewriteLocksNoSecondaryDuringAnOutageOfItsPrimary`
  and `TestExternalPrewriteLocksNoSecondaryDuringAnOutageOfAMovedPrimary`.
