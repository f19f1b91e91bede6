# A lost store's machine took the address of its successor

- **Found by:** a model's reading of the registration, and then a test in virtual time.
- **Symptom:** the machine returned with its old `--advertise` while the successor rebooted. The successor was then refused for as
  long as that store ran, although no node could reach it.
- **Cause:** heartbeats alone proved that a store held its address.
- **Fix:** a returning store that answers a probe at the address displaces a store that only advertises it. That store is then
  refused, and keeps its data.
- **Rejected:** refusing every registration that does not answer at its address. A store that meta cannot dial could then not
  return to a range that needs it.
- **Cost:** up to 1 s for a returning store that finds its address taken and does not answer there.
- **Tests:** `TestStoreThatAnswersAtItsAddressRegainsIt`.
