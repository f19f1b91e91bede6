# A last flag without a value took the value "EOL"

- **Found by:** a model-run tester, with an unset shell variable without quotes. 469ac2b4 has it too.
- **Symptom:** `perkv backup --output $DESTINATION` wrote to `./EOL` and exited 0. A store with such a `--data-directory` started on an empty directory, under a new id.
- **Cause:** keys and numbers may start with a hyphen, so the parser accepts any token as a value. That includes its token for the end of the command line.
- **Missed because:** the test of empty arguments gave each decoder a token.
- **Fix:** the one function through which perkv's decoders take a token rejects that one. It costs nothing.
- **Test:** `TestEveryFlagRejectsAnAbsentValue` tries every flag of every command.
