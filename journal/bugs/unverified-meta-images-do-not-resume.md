# Meta images from an unconfirmed start do not resume

**Found by** a model-run test of real processes, in 3 of 3 runs. It is a regression of [the check for a second history](all-meta-members-on-old-disks.md).

**How it shows.** Two members return to images from a run without stores, after a later restart. They do not resume beside the intact third, and meta has no
leader until one of them gets its newest directory.

**Cause.** A member with an unverified start resumes only beside a log that records its last incarnation. The log records only each member's newest one,
so an earlier incarnation of the same history looks like one of a second history.

**Open.** Without the check, members of a second history resumed, and meta had no leader even with their images restored. A fix needs every incarnation's
nonce in the replicated state, which is a format change, and was not tried.

**Cost.** Availability only; no state is lost.

**Test.** `TestMetaImagesFromAStartWithoutStoresResume` is the expected failure, and checks the remedy.
