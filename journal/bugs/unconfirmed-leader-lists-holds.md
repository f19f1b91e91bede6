# A meta leader on an old disk listed too few holds

- **Found by:** a model-run tester, once.
- **Symptom:** after all members had started on old disks without the stores, `perkv snapshot list` succeeded, and omitted acknowledged holds.
- **Cause:** the command reads the status, which a leader serves before the witnesses have confirmed its start, because it names the stores to start.
- **Fix:** the status says whether the leader is confirmed. `snapshot`, `settings get`, `incident list`, `revert`, backups, restores and promotions wait for a confirmed one.
- **Other reads:** stores get safe points only from a witnessed state, and check every route. `perkv status`, the dashboard and the commands that end a wait (`node`, `recover`, `upgrade`) must work without the witnesses.
  The settings that a client reads at its connection come from any member.
- **Cost:** after a restart of meta, those commands wait for a read quorum of the stores, as transactions do. A leader of 469ac2b4 does not set the flag.
- **Test:** `TestUnconfirmedLeaderListsNoHolds`.
