# A client that missed the replacement of every meta member needed new endpoints

- **Found by:** the author of [the fix for outdated member lists](outdated-meta-member-lists.md), as its limit.
- **Symptom:** a client was cut off while all members were replaced at other addresses. Afterwards its calls failed with `ErrUnavailable`, although it reached the stores.
- **Cause:** a client learned the members only from a member.
- **Fix:** a refresh of the members that does not reach the leader also queries three random nodes that the process has called. A store rejects that request as before, but its error now names the leader.
  The client accepts only that leader's own list, and only for its cluster id. Stores and front ends use the same code.
- **Rejected:** a successful response from stores, which would make a store a valid endpoint, and a new method, which would need a feature gate.
- **Cost:** three more requests in 3 s for each process while meta has no leader. A client that has never called a store that still runs needs new endpoints, since it knows no address of the cluster.
- **Test:** `TestClientThatWasCutOffFollowsTheReplacementOfEveryMetaMember`, formerly an expected failure.
