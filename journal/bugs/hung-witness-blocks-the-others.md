# A hung witness stopped the oracle although the others were a quorum

- **Found by:** a model's review of the [witnesses](old-meta-disk-votes.md), and then in virtual time.
- **Symptom:** a member was down, and one of three stores sent heartbeats but saved no positions. After a second store's restart, no timestamp was issued.
- **Cause:** a round asked each store once, and then waited 10 s for the hung one. Worse, the restarting store was silent for 1 s, so a change to the other two
  began. That needed the hung store, and the restarted one could send no heartbeat before its registration was witnessed.
- **Fix:** a round repeats each call on its own, and ends when the witnesses change. An answer to a round counts like a heartbeat for their selection, which
  reverts such a change. What a round must collect is unchanged.
- **Cost:** during a round that lacks its quorum, each store that has saved is queried every 100 ms.
- **Test:** `TestHungWitnessDelaysNoQuorumOfTheOthers`.
