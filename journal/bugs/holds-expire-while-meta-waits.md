# An open snapshot lost its hold while meta waited for stores

**Found by** a model-run test of real processes, in 3 of 3 runs. It is a regression of the waits for [witnesses](old-meta-disk-votes.md) and for a
[confirmed start](lagging-stores-confirm-old-meta-disks.md).

**How it showed.** Two of three stores were down, and the members restarted. When the stores returned after the TTL of a client's hold, its open snapshot failed
with `ErrSnapshotTooOld`.

**Cause.** The leader refused timestamps and renewals, but its ticks still expired holds.

**Fix.** Such a tick pauses the holds' TTLs and the retention, as the absence of a leader does.

**Cost.** GC waits for as long. `MetaTick` has one more field.

**Test.** `TestOpenSnapshotOutlivesAWaitOfMetaForTheStores`.
