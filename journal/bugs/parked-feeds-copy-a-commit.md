# One consumer behind a load balancer took gigabytes of a gateway's memory

- **Found by:** a model-run test of the gateway, on real processes.
- **Symptom:** a consumer read one commit of 59 MiB, with previous values, through two gateways in turn. Each grew by 117 MiB for every page, to 2 GiB.
- **Cause:** a parked feed served only the exact position at which it had stopped. After another gateway's page, a new feed read the whole commit
  again, and the earlier one stayed parked for a minute, outside every budget.
- **Fix:** a parked feed moves forward within its commit. Parked feeds that a later one with the same span, options and hold name supersedes share
  128 MiB. One budget for all parked feeds was rejected: a few consumers with backlogs would evict each other, and sort again for each page. So was a
  move to any position in the batch, which could serve commits that a recovery has since given up to a consumer that restarts from `complete_ts`.
- **Cost:** more than five consumers with backlogs, equal requests and no hold names can evict each other's feeds on one gateway.
- **Test:** `TestWatchPageReadsALargeCommitOnceBehindALoadBalancer`, `TestSupersededFeedsShareAMemoryLimit`.
