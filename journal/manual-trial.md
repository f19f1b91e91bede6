# A trial of the manual

A model acted as a new user, with only the README, the user pages and the binaries of `a125263` and `801dc0e`. It read no source code, journal entry or
internals page until it had finished. No human took part. All nodes were processes on 3 vCPUs, without TLS or systemd, and each task ran once.

| Task | Result |
| --- | --- |
| The payment recipe in a new module, and a transfer through the gateway with curl | Both paid once when repeated, and wrote gapless statements. The Go code did not compile at first. |
| A rolling upgrade of 3 members and 3 stores under the old `bench wallet` at 500 transfers/s, with one store returned to the old binary | No error and no violation. The slowest transfer took 156 ms. |
| Two of three stores destroyed under load | Recovered, but only with a step that the recovery page lacked. |
| All meta disks destroyed | Recovered by the page. |
| Continuous backup, restore to a time, revert and promotion | All by the pages, with the expected rows. |

## Findings

| Where | Problem | Change |
| --- | --- | --- |
| `recover plan` | One lost store had restarted on its empty disk, as under a service manager. Meta had given it an id, which it could not save without a quorum of the witnesses. The command that `status` printed then waited 30 s, and advised starting that store "with its data directory". | The error names `node declare-lost`, and the page has that step. |
| `status`, in that state | It calls the new store "down only to meta, which it cannot reach", and at times adds it to `--lost-stores`. | The message and the runbook send the reader to the witnesses' problem first. The list of ids is unchanged: `plan` accepts it. |
| `status` | After `recover meta`, which loses no commit, it advised comparing the application's records. `Safe point: 0` looked like a fault. | It names the lost holds, and prints `none yet`. |
| Errors | A failed connection repeated each address, and a timeout repeated "`perkv status`". | Each appears once. |
| Runbook | It lacked the two messages that lost meta disks cause first: `not connected` and `is not initialized`. | Added. |
| Payments | Four error variables were undeclared, and nothing showed how to open a wallet. | Added. |
| Payments, client | Before finalization a sequenced insert fails at once with `ErrUnavailable`, which the table of errors did not list. `settleTransfer` then cancels the id. | Both pages say so. |
| Client | No page said how to build against a checkout. | Added. |
| Gateway | No reply and no error was shown in JSON. | One of each. |
| Upgrade | "Take a backup" allows only a single one, and the list of commands that need the finalization was half complete. | Corrected. |
| Standby | Step 1 stopped the old primary, and step 2 needed it to serve. | Reordered. |
| Operations | It advised an odd number of meta members, and six. | It says what an even count tolerates. |
| Command line | Two flags had variables such as `PERKV_MAX_READ_P_99`, and some have none, against the stated rule. | Renamed, and listed. |

`recover plan` could skip a store that has no id yet. It does not, because a survivor whose mount has failed looks the same, and may have the best log.

## The internals against the code

The constants of the internals pages were compared with the declarations in the code, and the layers with `go list`. Two statements were wrong: `coordinator` imports
`reservation`, which the table put above it, and a restart can replay 4 minutes of the log, not 30 s. Protocol descriptions were compared only with the package comments
and the comments of package `batch`.

The other workloads were measured again, once each. Against the [earlier figures](earlier-figures.md#other-workloads), which had 14 vCPUs instead of 8, most costs are equal or
lower. A write of 4 MiB takes twice the server CPU time (180 against 91 ms), a read of 400 KiB too (3.3 against 1.7 ms), and a collected version 3.4 against 1.4 µs. The
causes were not traced, and single runs on a shared disk cannot separate them from noise.
