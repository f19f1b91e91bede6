# An overlap home spread one range's outage to healthy wallets

- **Found by:** two model-run tests of [the overlap home](bug-batches-exhaust-the-wait-limit.md), which caused it, on real processes.
- **Symptom:** one client ran overlapping batches on two sets of wallets with no common range. When the lower range lost its majority,
  payments and reads of the other set stopped too, for all clients, until the outage ended.
- **Cause:** a client had one overlap home, in the range of its lowest hot key. That home is the primary of its group's locks.
- **Fix:** the overlap home is in the range of the batch's own lowest hot key, and the client remembers none. A hot set that spans
  ranges then has several homes. All claims of each have the age of its oldest member, so that they take whole turns.
- **Failed attempts:** with an age for each claim, 3,000 callers with 8 of 1,000 keys in 6 ranges committed 3,556 batches in a run of 5 s, and 2,380
  calls missed 8 s. Using the oldest age only for new requests gave 10,581 and 26. The fix gave 43,100 and 36,054, and no miss.
- **Cost:** about a third of the rate of a single home for that load. It falls further as the hot keys span more ranges.
- **Test:** `TestOverlapHomeIsInARangeOfItsBatch`.
