# An old disk forgot its vote, and a term got two leaders

**Found by** a model's review.

**How it showed.** A is elected with B's vote, and crashes before any record covers that vote. B returns on an older image, and elects
another leader in the same term, or an earlier one. On A's return, its entries could pass for that leader's, or replace them.

**Cause.** The witnesses of meta cover acknowledged entries, but not votes. In any group of five, B also ignored the term of a peer that had
voted for A.

**Fix.** Peers report their terms. While a required voter has not answered, a replica votes only above the highest, and follows no leader
below it. A meta member that continues without voters that form a majority with it raises the term by 2^20 first. Witnessing each vote instead
would leave meta without a leader, and so without `status`, while the stores are down.

Two cases remained, which tests then reproduced:

| Case | Fix |
| --- | --- |
| A meta member skipped terms beside one absent member, and returned on the same image beside the other. It skipped to the same term. | It syncs the skip, and votes only once the witnesses have saved its position, so they detect that image. A first version saved the position before the skip, which missed an image from between the two. A store that meta cannot call saves the reply to its report. |
| With five voters, a candidate that answered no query held the forgotten vote, and could still collect its third. | Every replica that continues without the answer of a voter skips terms. A voter syncs skipped terms before it answers a pre-vote in them, so a majority reports them after a further rollback. |

**Limit.** A member that continues because of `node declare-lost` asks no witness. A second rollback to the same image then needs a
second member of three to be absent.

**Cost.** One more election when a meta member restarts beside an absent one, or a replica of four or more voters beside one that crashed
with it. That meta member votes about 0.5 s later, which is the wait of a start for absent peers, and needs witnesses that can write. Not measured.

**Tests.** `TestSecondRollbackOfAMetaMemberElectsNoSecondLeaderInATerm`, and those of `internal/multiraft/forgotten_terms_test.go`.
