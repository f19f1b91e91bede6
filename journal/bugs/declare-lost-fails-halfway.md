# `declare-lost --all-awaited` failed halfway with "store is not down"

- **Found by:** a model-run tester, after a power loss of real processes.
- **Symptom:** the command declared a meta member lost, and then exited with code 2 for a store that `status` listed as down.
- **Cause:** `status` uses the leader's memory, and the declaration checks the replicated state, which follows one tick later. After a power loss, a status waits until the absent store counts as down, so the command
  met exactly that interval. It also selected stores that ran but could not register, and which returned once the first declaration had ended the wait.
- **Fix:** the leader waits for that tick. The command selects no `waiting` store, and skips one that has returned since its first declaration.
- **Limit:** the members must be declared before the stores can be checked, because that check needs a meta leader. Each declaration has its own check.
- **Test:** `TestStoreCanBeDeclaredLostAsSoonAsStatusListsItAsDown`. The skip has no test.
- **Cost:** up to 200 ms for each command.
