// Package benchmarks times workloads other than the wallet mix against real perkv processes, through the public client.
// Each workload runs at two or more sizes, so that a cost that grows faster than the work is visible, and checks every
// answer. The package has no tests, and needs Linux. docs/workloads.md has the figures.
package benchmarks
