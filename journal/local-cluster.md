# Finding the processes of a local cluster

## Problem
Fault tests kill a node and rerun its recorded command, so the pid in `cluster.json` goes stale and may be reused.
`cluster start` must not start a second copy, and `cluster stop` must not signal a stranger.

## Options
| Option | Verdict |
| --- | --- |
| Compare the recorded pid's command line | Does not find a rerun node, and differs between Linux and macOS. |
| Ask `/health` for the pid | A paused node does not answer, and TLS needs credentials. |
| A POSIX record lock on a pid file, queried with `F_GETLK` | Chosen. The kernel names the holder, and releases the lock at exit even if nobody reaps the process. |

## Details that matter
- A killed process keeps its lock while its memory is torn down. `cluster start` therefore looks for down nodes in every
  polling round, and a starting node waits up to 2 s for the lock.
- A health check alone could succeed against another cluster on the same ports, so `/health` reports the pid, which must
  be the lock holder's.
- `--base-port 0` first bound port 0. Those ports are ephemeral, so any other socket can take one while its node is
  down. It now picks a random free block below that range.

## Bugs found by the end-to-end tests
- A meta member that crashed during `init` was reported as "connection lost: EOF". Every failed step now looks for an
  exited node first and quotes its log.
- `range check` directly after a restart failed, because the leader had not yet fetched its followers' addresses.
