# Open clients exceeded a meta member's memory limit

- **Found by:** a model-run test with 4,000 clients.
- **Symptom:** a member with 256 MiB had 360 MiB resident.
- **Cause:** each connection had a read buffer of 64 KiB.
- **Fix:** it has 2 KiB until one read fills it. In one run, the peak was 97 MiB.
- **Cost:** none.
- **Test:** `TestManyOpenClientsStayWithinTheMemoryLimit`.
