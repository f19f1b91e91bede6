# Only the first address of a list with spaces worked

- **Found by:** a model-run test of the command line.
- **Symptom:** with `--endpoints "a, b"` commands failed once `a` was down. With such a `--join`, `init` timed out
  without a cause.
- **Cause:** the space became part of the host name, which passed validation and never resolved.
- **Fix:** `--endpoints`, `--join`, `--hosts` and `client.Config.Endpoints` ignore spaces around an element. The command
  line refuses a host with any other character that no name or IP address has.
- **Cost:** none.
- **Test:** `TestAddressListsMayContainSpaces`.
