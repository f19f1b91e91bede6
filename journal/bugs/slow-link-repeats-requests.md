# A restore over a slow link failed with "no progress"

- **Found by:** a model-run test of the operator's tools, over a link of 20 Mbit/s.
- **Symptom:** a restore of 150 MiB sent 276 MiB and failed after 121 s. Backups and large reads crossed such a link several times.
- **Cause:** an attempt's timeout included the time in the connection's queues. The expired request was still transmitted, and its
  retry waited behind it. A restore also gave each file of 16 MiB one `--retry-timeout`, however much the other workers loaded.
- **Fix:** pings now carry an id, which their pongs repeat. A call expires only after one pong has shown that the server has had the
  request for half of the timeout, and a second that no reply is queued. A full send queue no longer changes the route. The workers of
  a backup or restore share one progress clock, which each loaded part and scanned row renews.
- **Related:** [unknown outcomes lengthened the timeout](unknown-outcomes-lengthen-timeouts.md).
- **Result:** that restore, which now also reads the rows back, took 145 to 158 s in five runs and sent 181 to 212 MiB. One of 50 MiB
  over 5 Mbit/s took 260 s; that link dropped so many packets that a few connections were replaced.
- **Cost:** two more pings for a call that times out, and its timeout ends one round trip and up to 25 ms later.
- **Test:** `TestTimeoutExcludesTheQueuesOfASlowLink`, `TestRestoreAndBackupOverASlowLinkSendEachRowOnce`,
  `TestRestoreWithoutProgressFailsAtTheRetryTimeout`.
