# Leader transfers restarted a transaction on a slow link

- **Found by:** a model-run test of [the outage timeout](waiting-transaction-stops-hot-key.md), which caused it.
- **Symptom:** with a leader transfer every 10 s, a `RunTransaction` of 30 MB over 8 Mbit/s took up to 7 attempts and 166 s, instead of one and 40 s.
- **Cause:** the upload between two redirects counted as time without a leader.
- **Fix:** a redirect to the leader of a newer term restarts the timer. Six runs then took one attempt each.
- **Cost:** none.
- **Test:** `TestOutageTimerRestartsWhileTheRangeHasALeader`.
