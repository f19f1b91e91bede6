# The recovery from failed mounts took the quorum from healthy ranges

- **Found:** by a model-run test of the operator's tools.
- **Symptom:** two or three of six stores ran on empty directories. `status` advised restarting them on their own. That made 9 to 15
  of 48 committed keys unreadable, and with three stores some ranges had no voter left.
- **Cause:** repair and balancing prefer the emptiest store, so they moved healthy voters to the temporary directories. The return of
  the real directory stops the store at that address.
- **Fix:** a store is provisional while a replaced store with a lower id is listed at its address, and not declared lost. Nothing is
  balanced onto a provisional store, and a repair uses one only while the other voters are a quorum. The data of a former id is not
  released while any range is unavailable. `status` names each replaced store that an unavailable range needs, and its subdirectory.
- **Rejected:** refusing the returning store. The temporary one has already stopped by then, and other ranges need the real disk.
- **Cost:** after two disks are lost, a range gets a replica on only one of the new stores until a replaced id is gone.
- **Remaining:** a store that has rebuilt all replicas of its predecessor is an ordinary store, and its directory is the real one.
- **Tests:** `TestRecoveryFromFailedMountsKeepsEveryQuorum`, `TestStatusNamesTheReplacedStoreThatARangeNeeds`.
