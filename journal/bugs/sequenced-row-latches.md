# A sequenced insert kept its row's latch while it waited for its counter

- **Found by:** a simulation seed that hung while its cluster closed. The dump had writers in `acquireLatches`, and no holder. It was never released.
- **Symptom:** a counter and its next row stay latched until the store restarts, so every writer of them times out.
- **Cause:** a request on the fast path latches its counter, and then the row. After a split or a change of leader it released the counter and
  waited for it again, but kept the row. A group's prewrite of both keys could get between.
- **Fix:** the request releases its rows after each evaluation.
- **Cost:** none.
- **Test:** only the simulation, which met it in 1 of 30 seeds before the fix. The cause was read from the dump, and not reproduced.
