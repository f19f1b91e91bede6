# Abandoned reads used up the read budget

- **Found by:** a model-run test of [the front ends' bounds](front-ends-exceed-memory.md), which caused it.
- **Symptom:** in the end, no large read succeeded.
- **Cause:** a reply to an abandoned attempt was charged after its call's release.
- **Fix:** no read is charged after its call has ended (3caca6c).
- **Cost:** none recorded.
- **Test:** `TestAbandonedReadsLeaveNoCharge`.
