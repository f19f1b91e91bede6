# Commands ignored signals while their output was blocked

- **Found by:** a model-run tester, with `perkv watch` and a reader that had stalled.
- **Symptom:** the command outlived SIGTERM and SIGINT.
- **Cause:** a signal only cancels the command's context, which a blocked write does not observe.
- **Fix:** the commands write through one writer, which gives up a write that is still blocked 2 s after a signal. The command then ends as after any failed write,
  and releases its holds. An exit from the signal handler would have skipped that.
- **Cost:** a goroutine and a copy for each write to the standard output.
- **Test:** `TestSignalEndsACommandWhoseOutputIsBlocked`.
