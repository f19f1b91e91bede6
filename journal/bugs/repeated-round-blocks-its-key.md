# A repeated round left the queue of its key without a runner

- **Found by:** a model-run review, by reading. No run has shown it.
- **Symptom:** every batch that queues a hot key on one store waits for ever, until that store restarts. No data is lost.
- **Cause:** a [pipelined round](../hot-pairs.md#pipelined-rounds) ends its turn when it is proposed, which deletes an empty queue. A split that is proposed just before it voids its
  command. If another writer then occupies the key, the round reserves it and takes the waiting calls again. That recreated the queue, whose existence means that a round has the turn.
- **Fix:** only a round with the turn takes calls.
- **Test:** `TestRoundThatIsRepeatedAfterItsTurnLeavesTheQueueUnchanged`.
