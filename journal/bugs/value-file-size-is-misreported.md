# `put --value-file` misreported the size of a large file

- **Found by:** a model-run test of the clients.
- **Symptom:** every input above 8 MiB was refused with "value has 8388608 bytes".
- **Cause:** the command stops reading there, and reported what it had read.
- **Fix:** the error says "at least".
- **Cost:** none.
- **Test:** `TestBadInputNamesItsCause`.
