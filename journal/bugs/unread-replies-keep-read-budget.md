# A live gRPC caller that never read kept the whole read budget

- **Found by:** a model's review of [the front ends' bounds](front-ends-exceed-memory.md); tests then reproduced it.
- **Symptom:** after 17 unread replies of 16 MiB, every read above 16 KiB got `OVERLOADED` for as long as that caller lived. The TiKV front end
  had the same bug.
- **Cause:** grpc-go keeps a queued reply until its stream has a window. The caller's library still answered pings.
- **Fix:** a reply that is queued for a minute closes its connection, if over half of the budget is in use. A server cannot discard the reply
  of one stream. Closing now releases the charges at once, instead of at a later garbage collection.
- **Cost:** the other calls on that connection lose their replies. Large reads can still be refused for that minute.
- **Tests:** `TestCallerThatNeverReadsLosesItsReadBudget`, `TestClientThatNeverReadsLosesItsReadBudget`.
