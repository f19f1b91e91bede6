# CI tested neither the build that ships nor for data races

- **Found by:** a model-run review of the tests.
- **Symptom:** releases are built without cgo, which changes Pebble's allocator, but every test ran with it.
- **Fix:** CI runs all tests without cgo, and the unit tests and the client's tests under the race detector. That run found no race.
- **Left out of that run:** tests in real time, whose deadlines the detector's slowdown would break, and three tests that take minutes.
- **Not a bug:** the audit repeats `NewClient`, which once got no reply within 3 s at a load average of 105. The call makes one attempt on
  each endpoint, and docs/client.md now says so.
- **Cost:** CI builds the tree a second time, with the race detector.
