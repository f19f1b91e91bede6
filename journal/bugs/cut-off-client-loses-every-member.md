# Open: a client that misses the replacement of every meta member needs new endpoints

- **Found by:** the author of [the fix for outdated member lists](outdated-meta-member-lists.md), as its limit.
- **Symptom:** a client is cut off while all members are replaced at other addresses. Afterwards its calls fail with `ErrUnavailable`, although it reaches the stores.
- **Cause:** a client learns the members only from a member.
- **Fix:** none yet. It could query a store that it knows.
- **Test:** `TestClientThatWasCutOffFollowsTheReplacementOfEveryMetaMember` is an expected failure.
