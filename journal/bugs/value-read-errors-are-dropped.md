# Read errors of values were dropped

- **Found by:** a model's review.
- **Symptom:** eleven calls of Pebble's `Iterator.Value` returned nil when a value block could not be read. The record then looked
  malformed, and the store took a failed read for corruption that its peers share. No wrong answer was shown, and the engine's options
  disable value blocks.
- **Fix:** `readValue` returns the error, and a lint rule rejects the method.
- **Test:** `TestEveryReaderReturnsTheErrorOfAFailedBlockRead` ingests a table with a value block. Seven of its eight readers failed without the fix.
