# A repeated revert undid its own first run

- **Found by:** a model-run tester, who followed the advice to run the same command again: 0 of 150,011 rows were left.
- **Cause:** `now` and `10m ago` were resolved again in each run. The second window lacked the faulty writes, and covered the first run's, and the application's since.
- **Fix:** the first run [records its window](../revert.md#relative-times), and a run with the same span and times uses that for 24 hours.
- **What failed:** the span was at first part of the identity. A tester widened it, as the command advises, and the second run wrote the faulty values back. Another span now fails.
- **Cost:** a second incident on one day needs other arguments, which the message says.
- **Test:** `TestRevertWithRelativeTimesRepeatsItsFirstWindow`, `TestRepeatedRevertKeepsItsRelativeWindow`.
