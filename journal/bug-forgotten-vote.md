# An old disk forgot its vote, and a term got two leaders

**Found by** a model's review.

**How it showed.** A is elected with B's vote, and crashes before any record covers that vote. B returns on an older image, and elects
another leader in the same term, or an earlier one. On A's return, its entries could pass for that leader's, or replace them.

**Cause.** The witnesses of meta cover acknowledged entries, but not votes. In any group of five, B also ignored the term of a peer that had
voted for A.

**Fix.** Peers report their terms. While a required voter has not answered, a replica votes only above the highest, and follows no leader
below it. A meta member that continues without voters that form a majority with it raises the term by 2^20 first. Witnessing each vote instead
would leave meta without a leader, and so without `status`, while the stores are down.

**Limits.** Not covered: a second rollback to the same image before anything is witnessed, and, with five voters, a candidate that answers
no query but still collects votes after B's restart.

**Cost.** One more election when a meta member restarts beside an absent one.

**Tests.** `TestTermOfADispensablePeerGetsNoSecondLeader`, `TestForgottenVoteAmongFiveVotersElectsNoSecondLeader`.
