# Stores and idle clients lost the cluster when meta members were replaced

- **Found:** by a model-run test of meta.
- **Symptom:** after the documented replacement, calls failed until the processes were restarted with new addresses.
- **Causes:** the list was refreshed every 10 s, and a removed member exited within 1 s. A refresh ignored a leader that the client
  did not know. A store ignored its saved list if a removed member of `--join` answered, or once it had retired its id.
- **Fix:** heartbeat responses carry the members. A client asks the leader every 3 s, and otherwise the leader that any member names.
  A running member is removed only 5 s after the last one joined. A store uses both lists, and reads that of a former id.
- **Cost:** a removal right after an addition waits up to 5 s. A client sends one request in 3 s instead of three in 10 s.
- **Remaining:** a client that is suspended or cut off until every member that it knows is gone needed new endpoints, until [a later fix](cut-off-client-loses-every-member.md).
- **Tests:** `TestIdleClientFollowsTheReplacementOfEveryMetaMember`, `TestStoresFollowALeaderCrashAfterTheReplacementOfBothFollowers`,
  `TestStoreStartsWithAnOutdatedJoinList`.
