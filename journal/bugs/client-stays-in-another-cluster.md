# A client that first reached only a wrong endpoint kept writing to that cluster

- **Found by:** a model's review of [the count of answers](meta-directory-of-another-cluster.md); a test with two real clusters then reproduced it.
- **Symptom:** one of three endpoints belonged to another cluster, and the other two were paused during `NewClient`. The client wrote to the other
  cluster without an error, also after they had resumed.
- **Cause:** the answers were counted once.
- **Fix:** unless most endpoints have answered with the selected cluster or are its members, the client keeps asking the others. Its connections
  refuse every request while a new client would not select that cluster. It never switches, because its snapshots and tokens belong to the first one.
- **Rejected:** waiting for a majority of the endpoints, or refusing an answer that does not list the others. One reachable endpoint must suffice, and
  the others may be aliases or replaced members.
- **Remaining:** writes before the next answer of another endpoint go to the wrong cluster. Nothing distinguishes that from a correct endpoint beside
  outdated ones. An empty store [waits instead](empty-store-joins-another-cluster.md).
- **Cost:** four requests a second to each such endpoint. A client whose endpoints are mostly outdated stops if another cluster's meta members take as many of them
  as are its own. One atomic load for each request; not measured.
- **Test:** `TestClientStopsOnceItsOtherEndpointsNameAnotherCluster`.
