# Meta took one member's response for that of another

- **Found by:** a model-run tester's reading of the code, after host names that briefly resolved to other nodes had caused an outage. Both cases were then shown in virtual time.
- **Symptom:** a member on an old disk resumed its id although an absent voter might have been valid. The witnesses' proof still applied, and nothing was lost. A new member exited with `another meta member is running`.
- **Cause:** both checks took the address that was dialled for the responder's identity.
- **Fix:** they compare the address that the responder advertises. The old disk waits for the absent voter, and the new member for its host name. The other users of a probe go by the responder's id or token, or only count
  responses of the cluster.
- **Cost:** a new member whose `--advertise` is an alias of a running member's address waits, and reports both addresses, instead of exiting.
- **Tests:** `TestOldMetaDiskTakesNoResponseForThatOfAnotherMember` and `TestJoiningMemberOutlastsAHostNameThatResolvesToAnotherMember`. Each fails without its fix.
