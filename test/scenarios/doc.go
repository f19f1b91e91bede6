// Package scenarios tests failure scenarios on whole simulated clusters. Durations are virtual time, so the bounds that
// the tests assert count timeouts and round trips, and do not depend on the machine.
package scenarios
