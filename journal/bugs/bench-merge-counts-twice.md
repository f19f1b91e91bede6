# `bench merge` counted a repeated result twice

- **Found by:** a model's reading of the command, and then a test on real processes.
- **Symptom:** it accepted one file twice, and added its counts twice.
- **Cause:** nothing compared the inputs.
- **Fix:** two files with the same content are an error.
- **Cost:** none.
- **Tests:** `TestBenchInstancesShareAClusterAndDetectAWrongBalance`.
