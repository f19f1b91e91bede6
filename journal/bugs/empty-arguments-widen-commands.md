# An empty or inherited argument widened a destructive command

- **Found by:** model-run testers who followed the manual with unset shell variables.
- **Symptom:** `delete-range "" END` deleted every key below END, `revert START ""` reverted every key from START on, and `promote --source-endpoints ""` promoted without
  a fence. With `PERKV_ZONE` exported from a store's environment file, `node declare-lost ""` declared the zone's down stores lost. `store --join ""` waited for ever, and
  `meta --join ""` could found a cluster of one.
- **Cause:** each command decided by itself whether an empty value means an absent one, and every flag had a variable, also where a service uses that name for something else.
- **Fix:** `popText`, through which every flag and argument but a key is decoded, rejects a blank value. A list needs an element. `delete-range` and `revert` share `spanArguments`,
  which rejects an empty bound. Flags that select a destructive command's target or waive a check have no variable. The gateway's `DeleteRange`, in which another tester found the same mistake, requires `start_key`.
- **Options:** keeping `delete-range "" --unbounded` would have let an unset START delete every key. A node still accepts an empty `--cluster-id`, which no template
  can fill before `init`, and an empty `--zone`, which `status` reports.
- **Cost:** scripts that pass an empty flag, or `""` as a bound, must change.
- **Test:** `TestEveryCommandRejectsEmptyValues` and `TestServiceEnvironmentsSelectNoTargetOfAnotherCommand` walk all commands. `TestSpansOfWritingCommandsRejectEmptyBounds`, `TestDeleteRangeResumesAfterHalfOfItsTimeout`.
