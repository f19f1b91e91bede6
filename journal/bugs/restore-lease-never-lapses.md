# The lease of an abandoned restore never lapsed

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** with a restart of the backup every 100 s, 28 bases remained instead of 2.
- **Cause:** the uploader measured the age of a lease in its memory.
- **Fix:** the lease holds the time of its renewal. A run whose claim is rejected deletes its lease.
- **Test:** `TestRepeatedRestoreNamesItsExpiredBase`.
- **Cost:** a lease needs clocks that agree within `--hold-ttl`. Otherwise the restore may fail, as it did without leases.
