# `status` advised `declare-lost` for a running meta member

**Found by** a model-run test of the operator's tools on real processes, in 2 of 3 runs.

**How it showed.** A member returned on the directory of its replaced id after a crash of every node. Its peers waited for the successor. `status` alternated between
their correct advice and that member's, which named a running peer with an intact disk.

**Cause.** A member named the first peer whose log it had not compared, even if that peer answered its probes and was waiting itself.

**Fix.** It names only peers that did not answer its last probe, and otherwise passes on a peer's wait.

**Cost.** None. Only the message changes.

**Test.** `TestWaitingMembersAdviseToDeclareOnlyAnAbsentMemberLost`.
