# A restarted meta member waited for a witness that only a restarted store reached

- **Found by:** a model's reading of the code, as the limit of [another fix](restarted-member-cannot-reach-a-witness.md).
- **Symptom:** a member was down, and store C reached only store B. A second member and B restarted. Meta had no leader until a link or the first member returned.
- **Cause:** a store forwarded calls only once it served, and only to its Raft peers. B needs meta for both.
- **Fix:** a store forwards from its start. Its directory lists no store's address, so a member's reply to its position report names the witnesses that have not responded. The member offers a random sample of
  all witnesses that have responded as proxies, instead of the first registered ones.
- **Rejected:** forwarding to any address that a node names. Without TLS, every caller counts as a node.
- **Cost:** an optional field in that reply. No rule about whose response counts has changed.
- **Test:** `TestRestartedMemberReachesAWitnessThroughARestartedStore`, formerly an expected failure.
