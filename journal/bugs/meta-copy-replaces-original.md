# A copy of a meta directory replaced its running original

- **Found:** by a model-run test of node identities.
- **Symptom:** the original retired its intact directory. Beside a lost member, or with copies of all three, meta lost its quorum.
- **Cause:** a store's answer proved the copy old before the copy checked its address, and a corrupt copy skipped the check. It then
  joined as the successor of its id, and the leader did not ask where that id was registered.
- **Fix:** a member checks its address before it opens its log. The leader refuses a successor, or a repeated registration token, at
  another address. A member that the leader refuses exits.
- **Cost:** a member that has another running member's address exits, where it used to wait.
- **Test:** `TestCopyOfAMetaDirectoryNeverReplacesItsOriginal`.
