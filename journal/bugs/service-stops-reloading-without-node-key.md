# A gateway stopped reloading its certificates once `node.key` was removed

- **Found by:** a model-run test of the clients, on real processes.
- **Symptom:** a gateway started with `node.*`, which was then replaced by `gateway.*`. After a later change of the authority, it accepted callers of the
  removed one and refused those of the new one, until a restart. The TiKV front end loads its files in the same way.
- **Cause:** the file name was selected once. Every reload failed on the absent `node.crt`, so the old `ca.crt` stayed in use too.
- **Fix:** each reload selects the name again.
- **Rejected:** the same for a client whose role was selected by its files. A key that is briefly absent during a renewal would change the client's permissions.
- **Cost:** one more `stat` for each reload. Not measured.
- **Test:** `TestServiceReloadsAfterNodeFilesAreReplacedByGatewayFiles`.
