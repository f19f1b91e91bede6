// Package recovery checks `perkv recover` on clusters in virtual time. test/cli runs the commands on real processes.
package recovery
