# Open: an empty meta member joins the cluster of a wrong `--join` address

- **Found by:** a model's search for relatives of [the same bug in stores](empty-store-joins-another-cluster.md); a test in virtual time reproduced it.
- **Symptom:** one of three addresses belongs to another cluster, and the other two are silent. The member joins the other cluster. With TLS, that needs
  an authority that both clusters share. `perkv node remove` there, and an empty directory, undo it.
- **Cause:** the member counts only the addresses that answer.
- **Rejected, not tried:** the stores' rule. When a group grows from one member to three, and each lists all three addresses, the second member sees the same
  answers, and must join.
- **Cost:** none; nothing changed.
- **Test:** `TestEmptyMetaMemberWaitsWhileOnlyAnotherClusterAnswers` is an expected failure.
