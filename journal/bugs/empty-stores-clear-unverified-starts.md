# Stores on empty directories ended the check for old meta disks

**Found by** a model-run test of real processes, in 4 of 4 runs.

**How it showed.** [All members ran on old disks](all-meta-members-on-old-disks.md), and all stores on empty directories. After one more restart of the
members, the stores' real directories revealed nothing.

**Cause.** The empty stores became the witnesses and confirmed the start, so each member dropped the positions of its unverified starts.

**Fix.** The positions are kept, and every later start is added, while a replaced store may return. Such stores now also
[get no id](empty-store-confirms-old-meta-disks.md) before the start is confirmed.

**Cost.** While a replaced store is listed, each start after an unverified one writes one file.

**Test.** `TestOldDisksOfAllMembersAreDetectedAfterARunBesideEmptyStores`.
