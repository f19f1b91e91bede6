# Open: witnesses that take over 3 s stop timestamps

- **Found by:** a model's reading of the code, as the limit of [another fix](slow-witnesses-block-fences.md).
- **Symptom:** a meta member is down, and each call of a witness takes 4 s. No timestamp was issued in 20 s. With calls of 1 s, timestamps continue.
- **Cause:** by the code, an oracle bound is at most 3 s ahead of the clock, so it has passed by the time the witnesses have saved it.
- **Fix:** none yet. The lead of the bound could follow the duration of a round, which would lengthen the wait of a new leader.
- **Test:** `TestSlowWitnessesOnlyDelayTimestamps` is an expected failure.
