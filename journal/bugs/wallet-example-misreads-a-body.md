# The wallet example answered 400 for a paid transfer, and 200 for an unpaid one

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the body of a repeated `POST /transfers` stalled, and the service answered 400, which promises that the transfer is never paid. Two ids in Latin-1 that differed in one accent both got 200, and one was paid.
- **Cause:** a failed read of the body counted as invalid JSON. The decoder replaces invalid UTF-8 and lone surrogates by U+FFFD, so the ids were equal.
- **Fix:** the service reads the body first, and answers 503 if that fails. It rejects names and ids that contain U+FFFD.
- **Tests:** `TestTruncatedRepetitionIsNoFinalFailure` and `TestIDWithAnInvalidCharacterIsRejected` in examples/wallet. Both failed without the fix.
