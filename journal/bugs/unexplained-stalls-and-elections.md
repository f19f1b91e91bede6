# Stalls and elections without a fault (not reproduced)

- **Found by:** measurements on many machines ([scale.md](../scale.md)): two stalls of 0.4 to 0.6 s in the transfers to one hot wallet, and three or four
  extra candidacies beside a failed leader transfer. Those hosts withheld much CPU time.
- **Repeated** once each, with 3 stores on 5 vCPUs of one machine.
  - 5,000 transfers/s into one wallet for 80 s: the slowest took 143 ms, and the longest gap between commits was 81 ms. The stores had counted two election timeouts
    at its end, and a new cluster counts one at its start. The time of the second was not recorded.
  - `TestSteadyLoadCausesNoSpuriousElection` passed at 10,000 transfers/s, 80% of the peak, for 90 s.
- **Cause:** unknown. These runs are far shorter than the original hour.
- **Fix:** none.
- **Cost:** none.
