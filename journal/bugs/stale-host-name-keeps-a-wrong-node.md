# A host name that was stale at a dial kept its connection on the wrong node

- **Found by:** a model-run tester, who restarted two nodes on each other's IP address, and corrected their names 4 s later. 469ac2b4 has it too.
- **Symptom:** meta had no leader, or no transaction started, until every node was restarted. `status` offered a recovery. No commit was lost.
- **Cause:** the handshake names only the cluster, and one certificate may list every host. So the dial to the wrong node succeeded, that node responded to pings
  and dropped the frames, and nothing resolved the name again.
- **Fix:** a connection to a name resolves it again after 2 s, and then at intervals of half of its age. It ends once the name leads to another IP address that accepts a dial.
- **Rejected:** closing a connection at a misdirected Raft frame helps neither clients nor the other lanes. A node id in the handshake changes the wire format, and clients dial
  aliases. A fixed interval of 5 s would cost 1,000 nodes up to 600,000 look-ups a second.
- **Cost:** under 30 look-ups in a connection's first day, and none for an IP address. The repair takes up to half as long again as the name was stale.
- **Test:** `TestConnectionFollowsAHostNameThatWasStaleAtItsDial` and `TestConnectionOutlastsAHostNameThatLeadsNowhere`.
