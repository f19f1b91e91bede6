# A search over the product's restart code

`test/restartmodel` has fixed voters and shares no code with the product, and the simulation seldom lines up the five or six steps of a loss.
`test/restartsearch` draws short schedules of that shape for whole clusters in virtual time. [docs/testing.md](../docs/testing.md#the-restart-search) describes it.
