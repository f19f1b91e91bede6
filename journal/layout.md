# Package layout and test tiers

## Problem
Each fix had added a file of methods to the same types: at a125263, `multiraft.Group` had 144 methods and `store` 128. Two unrelated changes
therefore edited the same struct, start function and `.proto` file. CI took 12 to 14 minutes, because `go test ./...` ran every test.

## Packages
None of these changes altered behaviour.

| Change | Reason |
| --- | --- |
| `engine` leaves `mvcc` | Failure handling, flushes, pacing and Pebble's options need nothing of versions or locks. `mvcc` passes in what they need, such as the comparer. |
| `admission` replaces `limiter` | The limit on calls in flight, the memory budget of reads and the shares of `--memory-limit` were in different packages, so no place showed their sum. |
| `store/groupcommit` leaves `batch` | The client needs only the plan and the sender of a batch, which use nothing of the store's side. |
| The files of `store` have the prefixes `txn_`, `storage_`, `recovery_`, `admission_` and `range_` | They share the replicas and their views, which separate packages would have had to export. Each prefix has its own embedded struct and start function instead, so `store.go` only connects them. |
| `store.proto` and `meta.proto` are split by area | A generated file cannot be merged. Each [area](../CONTRIBUTING.md#areas) also has its own method, command and field numbers. |

## Test tiers
A slow test must stay out of `go test ./...` and still run in CI. [docs/testing.md](../docs/internals/testing.md) lists the tiers.

| Option | Verdict |
| --- | --- |
| Move the slow tests to files with `//go:build integration` | Rejected. `go vet`, the linter and editors skip such files unless they get the tag. Most files have both fast and slow tests, which would have to be separated. `-run NAME` without the tag would report success after running nothing. |
| `testtier.RequireIntegration(t)` at the start of a slow test | Chosen. Every test is always compiled, vetted and linted, no test had to move, and `-run` still selects one without the tag. |

The cost is that tier 1 compiles the slow tests too.
