# Dashboard

## Problem

Operators need a view of the cluster that works on a closed network, shows keys that anyone may have chosen, and adds no
load to the meta leader, which also hands out every timestamp. A status request walks the whole range directory and
probes every meta member.

## Decisions

None of the alternatives below was built or timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Data source | The status call, which already carries each store's rates from its heartbeats | Scraping every store's `/metrics`: 1,000 requests per refresh |
| Which nodes serve it | Meta members, through their own address | Stores too: the leader's load would be bounded by the store count, not by 3 or 5 |
| Load from viewers | One shared request per second and member; failures are cached too | A cache of successes only, which lets every viewer through during an outage |
| Chart history | In the browser tab | On the member: it would poll the leader with nobody watching. The cost is that the charts start empty. |
| Script | ES modules with JSDoc types, embedded as written | A framework or chart library: a build step, or bundled files in the repository |
| 1,000 stores | Pages of 12 rows, with a filter, sorting, and unhealthy stores first | Rendering every row each second |

Trusted Types in the content security policy make `innerHTML` throw, so a later edit cannot turn a key into markup.

## Findings

- The status JSON escapes keys but not hold names or zones. As text nodes they were safe, but control bytes would have
  been invisible and U+202E would have reversed the text. The handler escapes them.
- The first screenshot showed "Disk used 28 KiB" for 20,000 loaded wallets. The figure is the size of Pebble's files,
  without the Raft log and the memtables, so it is now labelled as data on disk.
- No metric reported free space or a full disk, so the most predictable outage had no alert. Two gauges were added.
- A hot key needs 3 samples of 1 in 32 within 2 s, so keys under about 50 writes per second rarely show.
