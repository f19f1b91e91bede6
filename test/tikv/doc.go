// Package tikv tests the TiKV front end with the unmodified client-go module, on loopback TCP.
package tikv
