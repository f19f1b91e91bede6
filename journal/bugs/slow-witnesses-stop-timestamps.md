# Witnesses that took over 3 s stopped timestamps

- **Found by:** a model's reading of the code, as the limit of [another fix](slow-witnesses-block-fences.md).
- **Symptom:** each call of a witness took 4 s. No timestamp was issued in 20 s. With calls of 1 s, timestamps continued.
- **Cause:** an oracle bound was at most 3 s ahead of the clock, so it had passed by the time the witnesses had saved it.
- **Fix:** the lead already followed the lower latency of the last two writes. Its limit is now 30 s, above the longest write that can succeed. The first write of a term, which may have waited for a start, still
  yields at most 3 s. A new leader waits for the longer lead only if it has seen a tick of its predecessor, which tells that lead from a wrong clock.
- **Rejected, by reasoning:** serving a queued request at the time of its arrival. Each timestamp would take up to two writes, and callers give up an attempt after 0.75 s. Issuing below an expired bound would
  let timestamps fall behind the clock without limit, and a leader without witnesses would never stop.
- **Cost:** timestamps pause for the first three slow writes. A failover while the witnesses are that slow, or just after, waits for the lead: twice a write's latency. So does one within 200 ms after the leader's clock has
  jumped ahead by 3 to 30 s. A call that takes over 10 s still counts as a hung disk.
- **Tests:** `TestSlowWitnessesOnlyDelayTimestamps`, formerly an expected failure. `TestCommitsAndTheClockOutlastSlowWitnesses` requires that no commit waits beside calls of 2, 4 and 8 s, and that a failover
  then issues no timestamp ahead of the clock.
