# No connection opened while the first name server was down

- **Found by:** a model-run tester, with two name servers in `resolv.conf`. 469ac2b4 has it too.
- **Symptom:** every new command failed after 1 s, restarted nodes did not rejoin, and stores did not reconnect after a partition.
- **Cause:** the timeout of a dial, 1 s, included the look-up. The resolver tries its second server after 5 s, so each attempt was cancelled first, and the next began anew.
  For the same reason, a dial never reached the second address of a name whose first dropped packets.
- **Fix:** a look-up outlasts its dial, and the pool keeps each name's last addresses. A dial uses those after 200 ms, or if the look-up fails without denying the name. A client's
  timeouts exclude the wait for a look-up. The dials to the addresses of a name start 200 ms apart, each with its own timeout.
- **Failed:** the first fix dialed them one after another, so three unreachable IPv6 addresses failed every command. Its `Close` also waited for a pending look-up. A second tester found both.
- **Cost:** while the name servers are slow, a dial takes 200 ms longer. One to a dead host takes 200 ms longer for each further address.
- **Test:** `TestFirstCallOfAClientWaitsForASlowNameServer`, `TestNodeConnectsDespiteASlowNameServer`, `TestKnownHostIsDialedWhileNoNameServerResponds`,
  `TestDialReachesTheLastAddressOfANameWithinASecond` and `TestCloseDoesNotWaitForALookup`.
