# The test of a foreign write failed by chance

- **Found by:** one run of CI, with `unchecked_keys=2`.
- **Cause, by reading:** if batches without a sequence number write a key last, the checker cannot know its value, and so accepts a
  foreign one. The test used a hot key.
- **Fix:** the test records one more write of that key first. It still expects exactly one violation.
- **Cost:** none.
- **Test:** `TestFilesOfTwoDriversPassTogetherAndRevealAForeignWrite`.
