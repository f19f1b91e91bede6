# The retries of many clients sustained an overload

- **Found by:** a model-run tester, on real processes.
- **Symptom:** 100 clients sent 65% of the capacity of three stores, twice the capacity for 4 s, and 65% again. 25 to 35 s later, 5 to 29% of the calls still missed
  their deadline of 10 s, and the stores rejected over ten requests for each commit. With 4 clients the backlog drained.
- **Cause:** a client's limiter started only above 512 calls in flight and never fell below 128. Each client could also repeat 1,000 rejected requests a second.
- **Fix:** a rejection starts the limiter, which can fall to one call, and only successful retries pay for further ones. See [the design](../success-paid-retries.md).
- **Cost:** a client with over 32 calls in flight now runs its controller, which wakes every 20 ms. After an overload, a store's or key's waiting calls may resume up to 400 ms late.
- **Tests:** `TestSurgeOfManyClientsWaitsInTheClients`, which was an expected failure, and `TestSurgeKeepsTheGoodputOfAnyNumberOfClients`.
