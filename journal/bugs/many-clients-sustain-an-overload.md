# Open: the retries of many clients sustain an overload

- **Found by:** a model-run tester, on real processes.
- **Symptom:** 100 clients sent 65% of the capacity of three stores, twice the capacity for 4 s, and 65% again. 25 to 35 s later, 5 to 29% of the calls still missed
  their deadline of 10 s, and the stores rejected over ten requests for each commit. With 4 clients the backlog drained.
- **Cause:** a client's limiter starts only above 512 calls in flight, and a rejection does not start it. Each client also has a retry budget of its own.
- **Fix:** none yet. Limiter floors of 32 and 16 ended the surge without a failed call, but their cost elsewhere was not measured. Rejections should start the limiter.
- **Test:** `TestSurgeOfManyClientsWaitsInTheClients` is an expected failure. A rejection costs no virtual time, so it shows the retries and not the lasting overload:
  in three runs each, 6,000 simultaneous calls met 32 to 1,120 rejections from one client, and 37,612 to 46,882 from 15.
