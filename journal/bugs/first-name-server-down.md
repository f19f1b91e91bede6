# No connection opened while the first name server was down

- **Found by:** a model-run tester, with two name servers in `resolv.conf`. 469ac2b4 has it too.
- **Symptom:** every new command failed after 1 s, restarted nodes did not rejoin, and stores did not reconnect after a partition.
- **Cause:** the timeout of a dial, 1 s, included the look-up. The resolver tries its second server after 5 s, so each attempt was cancelled first, and the next began anew.
  For the same reason, a dial never reached the second address of a name whose first dropped packets.
- **Fix:** a look-up outlasts its dial, and the pool keeps each name's last addresses. A dial uses those after 200 ms, or if the look-up fails without denying the name. A client's
  timeouts exclude the wait for a look-up. Each address has its own timeout.
- **Cost:** while the name servers are slow, a dial takes 200 ms longer. One to a dead host takes 1 s for each of its addresses.
- **Test:** `TestFirstCallOfAClientWaitsForASlowNameServer`, `TestNodeConnectsDespiteASlowNameServer`, `TestKnownHostIsDialedWhileNoNameServerResponds` and `TestDialReachesTheSecondAddressOfAName`.
