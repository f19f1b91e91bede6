# A restarted meta member waited for a store that was cut off from meta

- **Found by:** a model-run test of real processes, in 3 of 3 runs. [Keeping such a store as a witness](returning-store-is-no-witness.md) had caused it.
- **Symptom:** a member was down, and store C had lost its links to meta. A second member and store B restarted. Meta had no leader until the links returned.
- **Cause:** beside a restarted store every witness must answer, and only a leader called witnesses through proxies.
- **Fix:** a restarted member offers registered witnesses as proxies too.
- **Limit:** by the code, a store forwards calls only once it serves. If no other running store reaches C, the member waits for the link, or for `perkv node declare-lost`. [A later fix](restarted-store-forwards-no-witness-call.md) lifts that.
- **Cost:** up to a quorum of proxy probes for each failed call.
- **Test:** `TestMachineRestartsBesideAStoreThatIsCutOffFromMeta`.
