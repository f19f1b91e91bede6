# A meta member waited for members that had been removed

- **Found by:** a model-run tester, on real processes.
- **Symptom:** one of three members was stopped while the two others were replaced. It never acknowledged an entry again, and its advice named a member that no longer existed.
- **Cause:** its check of the disk used the newest state of a peer, but its Raft host compared the log with the members on its own disk.
- **Fix:** the host gets that newest membership, and requires those members. Skipping the removed ones alone would have left the new voters uncompared.
- **Relative:** the test showed that a member whose `--join` is outdated too found no peer at all. A probe now carries its sender's address.
- **Test:** `TestMemberRejoinsAfterTheReplacementOfAllItsPeers` fails without either change.
- **Cost:** none.
