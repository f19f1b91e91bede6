# Replacing the authority as documented stopped the cluster

- **Found by:** a model-run tester who followed docs/security.md with a host name other than `localhost`.
- **Symptom:** the steps omitted `--hosts`. `status` listed no problem, the log said that the previous files stay in use, and 73 s after the last step every write failed.
- **Cause:** a node loaded its files twice. The listener rejected the new certificate, which lacked its host, and kept the old one. The dialer accepted it, and then dropped the old authority.
- **Fix:** `security.NodeCredentials` has one loader for both. Every server reloads each second: a tester of the first version saw a gateway notice its invalid files only after the last step. Heartbeats and probes carry a failed reload, and `status` lists it. A gateway or TiKV
  front end, which knows no advertised host, rejects a certificate that has lost every host but loopback. The procedure has `--hosts`, and a check before its last step.
- **Cost:** three small file reads a second in each server.
- **Test:** `TestNodesAcceptEachOtherAtEachStepOfARotation`, `TestServiceKeepsItsCertificateIfTheNewOneHasOnlyLoopbackHosts`, `TestStatusListsNodesThatRejectTheirCertificateFiles`, `TestIdleGatewayLogsThatItRejectsItsCertificateFiles`.
