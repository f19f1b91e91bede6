# The documents contradicted each other

- **Found by:** a model-run listing of all promises, which found 13 contradictions.
- **Fixed in code:** a removed node never rejoins; no node votes after a timeout; a refused commit ends its gateway transaction; the
  lost-reply recipe works for large entries. Each has its own file. `cluster stop` killed a store after 3 s, within its 5 s of draining,
  and now waits 6 s.
- **Fixed in text, where the code was right:** which upgrades allow a return; the read safe point bounds reads; `NewClient` makes one
  attempt; a large batch takes several requests; the defaults and caps of five flags; a single meta member has no failover; only meta has
  the dashboard.
- **Others:** the rule for one full disk belongs to the fix for full disks. Failover at the peak is a known issue.
- **Cost:** `cluster stop` takes 3 s longer beside a paused node.
