# A continuous backup stopped taking bases, expiring or resuming

- **Found by:** model-run testers, on real processes; the expiry during a restore by reading.
- **Symptom:** eight separate stalls, mostly without a problem in `status`.
- **Cause:** see the table.
- **Fix:** see the table. A failed audit, base or expiry is now a problem in `status`.
- **Test:** internal/backup/retention_test.go, internal/objectstore/s3_faults_test.go, `TestExpiryKeepsTheBaseOfARestoreUntilItsEnd`, `TestDisplacedBackupExitsWithACodeThatPreventsItsRestart`.
- **Cost:** a restore writes a lease to the location if it may. An abandoned one delays expiry by `--hold-ttl`. A stalled `credential_process` is abandoned, not killed.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A flipped bit in the header of an encrypted manifest | It counted as a wrong key. | It is damage once the key has decrypted any object. |
| A full volume | Expiry ran only after a due base had succeeded, and followed the stalled cursor. | It runs first, and follows the oracle while the log fails. |
| A foreign entry in a base | A failed deletion prevented the next base. | Only the backup's own names are deleted, and a failure stops nothing else. |
| Many empty pages of a listing | They shared one timeout. | Each request has its own. |
| Credentials that stall, or whose file is rewritten | The retrieval had no timeout, and a failure selected anonymous access. | Both are transient errors. |
| A lost response to the lock, and then a failed read | The backup took its own lock for another's. | It retries. |
| The unit on two machines | Each restart displaced the other process. | Exit code 4, which the units do not restart. |
| A restore that outlasts the retention of its base | Expiry did not know of it. | A lease. |
