# Without a cluster id, empty meta members cannot tell a foreign cluster from their own

- **Found by:** a model-run review of the limits that [an earlier fix](empty-meta-member-joins-another-cluster.md) left.
- **Symptom:** empty members without `--cluster-id` join a foreign cluster if it has one member that their `--join` names, or if most of those addresses name it.
- **No fix exists** that keeps the documented procedures. Each mistake gives every node the same flags, disks and messages as a correct use:

  | Mistake | Correct use that looks the same |
  | --- | --- |
  | Two founders list themselves, and by a typo the only member of another cluster | That cluster grows from one member to three |
  | Most addresses of `--join` belong to another cluster | A member is added to that cluster, or replaces a lost disk |

  The running cluster cannot tell them apart either, since its flags do not list later members. Only the operator's word can, and `--cluster-id` is that word (`TestClusterIDOverridesTheJoinAddresses`).
- **Rejected:** waiting for that flag in both cases. Every addition of a member would then hang for an operator who has not set it, and so would each rejoin on an empty disk, which is automatic today.
  Waiting only in the first case would end the growth from one member without the flag, and leave the second.
- **What shows the mistake:** the founders' `perkv init` fails, and says that the cluster is already initialized.
