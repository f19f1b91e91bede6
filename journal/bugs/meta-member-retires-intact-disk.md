# A meta member that had run on an empty directory retired its intact disk

- **Found:** by model-run tests of meta and of the operator's tools.
- **Symptom:** after a start without the mount had cost meta its quorum, the return of the intact directories did not restore it.
- **Cause:** the leader appended the empty member's registration without a quorum. The returning member's own vote committed it, and
  the member took "replaced" for proof that it was not needed, although it was still a voter.
- **Fix:** a replaced member verifies its disk and votes until a committed membership excludes it. The leader reinstates it once it
  has started, which marks its successor as replaced. Confirming leadership before the registration would only narrow the window.
- **Cost:** one new meta command.
- **Test:** `TestMetaMembersReturnWithTheirDataAfterAStartWithoutIt`.

Each step that ends an id now has this proof:

| Step | Proof |
| --- | --- |
| Meta marks a node as replaced | None is needed: it deletes nothing, and the node's return reverts it. It is refused while the node answers. |
| A meta member retires an intact directory | A committed membership excludes its id. |
| Meta removes a draining member | A committed membership excludes its id. |
| A member deletes the data of a former id | A committed membership excludes that id, and has the new one as a voter. |
| A store retires an intact directory | Meta has removed its id, which it does once no range includes the id. |
| A store deletes the data of a former id | The same, and every range is reported and available. |
| A node retires an old or corrupt directory | Its own log is damaged, or behind a position that it has sent. The data is kept. |
