# A meta member that had just joined could not be declared lost

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** all nodes stopped within 30 s of a member's replacement, and its zone stayed down. `status` advised
  `node declare-lost 8`, which timed out, so meta stayed down.
- **Cause:** the command resolves its argument in the member list, which came from the checkpoint. A waiting member applies nothing.
- **Fix:** the list comes from the newest logged state, as the advice does.
- **Cost:** none.
- **Test:** `TestMemberThatOnlyTheLogListsCanBeDeclaredLost`.
