# A slow voter waited 1 s for a healthy one that could not campaign

- **Found by:** zone faults in virtual time, with 18 stores that stall at random.
- **Symptom:** a range had no leader for 1.4 s just after its zone had returned, and calls took 1.8 s.
- **Cause:** a voter with a verdict of slowness campaigned 1 s late beside any healthy voter. That one may lose its messages, or still find its peers unreachable.
- **Fix:** the slow voter takes the turn after the healthy ones, 0.2 s for each. If it wins, it hands the range over.
- **Cost:** one more leadership transfer if the healthy voter's campaign is over 0.2 s late.
- **Test:** `TestSlowVoterCampaignsInTheTurnAfterTheHealthyOne`, which fails without the fix.
