# A locked counter stopped an unrelated hot key

**Found by** a model-run tester, on real processes, in the first build with [sequenced rounds](../sequenced-rounds.md).

**Symptom.** A batch added to a hot key and had a sequenced insert for another wallet of that range, whose counter had a lasting lock. One retrying caller cut the hot key from 270 commits a second to under 5.

**Cause.** That counter became the round's companion. Each round waited 500 ms for it, and then rejected every call.

**Fix.** A round rejects only the calls whose companion has an overdue lock, and those go to their home. A long reservation of the counter still delays the round.

**Test.** `TestLockedCounterDelaysNoBatchWithoutIt`.
