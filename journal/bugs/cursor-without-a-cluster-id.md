# A cursor without a cluster id misses commits after a promotion

- **Found by:** a model-run review of the stated limits. The variant with a fence showed while its test was written.
- **Symptom:** a consumer resumes on the promoted cluster with a cursor that the old primary issued after the promotion. It never receives the new
  cluster's commits before that cursor. That also happened after a promotion with a fence, because a client learns of the fence up to 3 s late, and its
  feed kept resolving timestamps until then.
- **Cause:** the promoted cluster rejects only cursors below its safe point, which is the time of the promotion.
- **Fix, with a fence:** a fenced range says so in each page of changes. The feed then resolves nothing after its last commit, and ends. The promotion
  fetches a timestamp after the last range is fenced, and its safe point exceeds that, so every cursor of a feed is below it, under any clocks. The
  manual's examples now save the cluster id with the cursor.
- **Open, without a fence:** no rule on the bare timestamp exists. An unreachable primary can issue any timestamp, and so can the promoted cluster. For each
  value there are two histories that the promoted cluster cannot distinguish, in one of which the cursor is its own. These ways out were rejected:

  | Option | Why not |
  | --- | --- |
  | Require the id on a promoted cluster | Every consumer without one, and `perkv watch --after`, would stop at the promotion and stay stopped until its code changes, also after a correct isolation. |
  | Require it only after a promotion without a fence | That is the promotion of a disaster. It would stop the same consumers on that day, even at a snapshot of the new cluster, and leave the bug for a restored copy. |
  | A tag in the low bits of resolved timestamps | The cursors of a backlog are commit timestamps, and those of a new consumer are snapshots. Neither can be rounded. |
  | A tag in every timestamp | It changes what the oracle may issue, and cannot cover a primary of an earlier release, or a converted time. |
  | A margin on the safe point | It bounds neither the old primary's clock nor its lifetime. |

  Two standbys that are promoted without a fence share an epoch for a like reason: they share only the backup's storage, which a promotion must not
  depend on, so neither can know of the other. Their cluster ids differ, and a client never changes its cluster.
- **Cost:** an optional field in the response with changes.
- **Test:** `TestPromotedClusterRejectsEveryCursorOfItsFencedSource`. `TestPromotedClusterRejectsEveryCursorOfItsUnfencedSource` is an expected failure.
