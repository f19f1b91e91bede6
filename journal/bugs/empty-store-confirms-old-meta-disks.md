# A store on an empty directory confirmed old disks on all meta members

**Found by** a model-run test of real processes.

**How it showed.** [All members started on old disks](all-meta-members-on-old-disks.md), and a store on an empty directory. Meta issued timestamps without an
acknowledged hold, and could repeat a node id. The store then held positions of the second history, and made the newest directories look old.

**Cause.** The oracle waited for the answer of any one store. The empty store registered, replaced the store at its address, and answered.

**Fix.** Until stores that were registered before have confirmed the start, the leader issues no timestamp, hold, range id or node id. The empty store
therefore waits, and neither answers nor replaces anything. `status` works, and names the stores. `perkv node declare-lost` of each ends the wait.
A new cluster has no unverified start, and one whose stores have never run has none to wait for.

**Rejected.** Registering the store and withholding only timestamps. Node ids would still repeat, and each member would have to record which stores
are older than its start.

**Cost.** After a restart of meta, no node joins while fewer existing stores run than a range's quorum. No range serves then either. A cluster that has lost
those stores for good needs one command for each.

**Tests.** `TestOldDisksOfAllMembersIssueNoTimestampBesideEmptyStores`, `TestRestartedMetaServesOnceItsLostStoresAreDeclared`. On real processes, the case failed
before the fix, and passed in 3 of 3 runs after it.
