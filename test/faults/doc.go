// Package faults tests real perkv processes under signals, lost disks, partitions and overload.
//
// A long run needs no Go toolchain on the machine that runs it:
//
//	go build -o perkv ./cmd/perkv && go test -c -o faults.test ./test/faults
//	./faults.test -test.v -test.run TestRandomFaults -perkv ./perkv -duration 1h -seed 7
//
// The tests that compare a speed with a target run only with -measure.
package faults
