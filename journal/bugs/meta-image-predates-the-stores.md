# A meta image from before the first stores lost acknowledged ids

- **Found by:** a model-run review of the [witnesses](old-meta-disk-votes.md).
- **Symptom:** a member's image was taken before any store had started, while member A was absent. A returned and acknowledged an id with it, while the
  third member was cut off. After A's crash and the image's return, the two others issued that id again.
- **Cause:** without witnesses, a restarted member skipped a voter that its disk listed as absent.
- **Fix:** that exception and the list of absent members are removed. Such a member waits for the voter.
- **Cost:** before the first store has started, a restart of a member while another is down waits for that one, or for `perkv node declare-lost`.
  Two fields of the meta state are no longer written or read.
- **Test:** `TestImageFromBeforeTheFirstStoresLosesNoAcknowledgedID`.
