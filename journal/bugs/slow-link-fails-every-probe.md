# A transfer never committed over a link of more than 200 ms

- **Found by:** two model-run testers, on real processes.
- **Symptom:** with a round trip of 250 ms between a client and the leader of the payee's range, each transfer locked and rolled back its payer until its deadline. The release committed it at its home.
  With 280 ms between the stores, pairs failed likewise, in the release too.
- **Cause:** locked secondaries waited a constant 200 ms for the probe of the primary's leader, and a pair 500 ms. Since [delays select no other path](delays-select-the-costlier-path.md), every attempt met the same timeout.
- **Fix:** both timeouts add twice the duration of the range's last probe, or of the recent commits if that is longer. A probe that has timed out is still measured, and its batch waits for it without a lock.
- **Rejected:** a fallback to the home. Probes also time out behind a backlog, which would then take the costlier path.
- **Cost:** a range's first transfer over such a link takes a second attempt, and each takes two round trips of that link, where its home needed about one. In an undetected outage, a secondary stays locked for
  two commit latencies more.
- **Tests:** `TestTransferCommitsOverASlowLinkToItsPrimary` and `TestPairCommitsOverSlowLinksBetweenStores`.
