# A consumer with a new `until_ts` in each request took 1 GiB of a gateway

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** 45 pages of a backlog of 100 MB, against 221 MiB with one `until_ts`.
- **Cause:** feeds with different ends counted as different consumers, so none was superseded.
- **Fix:** the end no longer distinguishes consumers. A feed is still reused only with the same end.
- **Test:** `TestFeedsOfAConsumerWithAMovingEndShareTheMemoryLimit`.
- **Cost:** two consumers of one span that differ only in their ends share the limit.
