// Package frontends measures interactive transfers through the Go client, the gateway and the TiKV front end, on a
// running local cluster. scripts/bench-front-ends.sh runs it.
package frontends
