# Meta images from an unconfirmed start did not resume

**Found by** a model-run test of real processes, in 3 of 3 runs. It is a regression of [the check for a second history](all-meta-members-on-old-disks.md).

**How it showed.** Two members return to images from a run without stores, after a later restart. They do not resume beside the intact third, and meta has no
leader until one of them gets its newest directory.

**Cause.** A member with an unverified start resumes only beside a log that records its last incarnation. The log records only each member's newest one,
so an earlier incarnation of the same history looks like one of a second history.

**Fix.** Such a member no longer waits. It [replaces its log](all-meta-members-on-old-disks.md) with the committed state of the intact member, which is right for either history.

**Rejected.** Without the check, members of a second history resumed, and meta had no leader even with their images restored. Every incarnation's nonce in the replicated state would tell the two cases apart, but is a
format change, and would leave a true second history waiting.

**Cost.** One copy of the state. The entries of the image that the intact member lacks are dropped; the witnesses prove that none was acknowledged.

**Test.** `TestMetaImagesFromAStartWithoutStoresResume`, formerly an expected failure.
