package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	standbyReadInterval = 500 * time.Millisecond
	// standbyDuration is the time after which the standby is promoted, unless the round ends earlier.
	standbyDuration = 25 * time.Second
)

// standbyCluster is a standby with its continuous backup and its applier, which are killed at random.
type standbyCluster struct {
	*clusterCopy
	backupPath string
	stopBackup func() (isStored bool) // It sends SIGTERM, and reports whether the backup has exited with 0.
}

// startStandby starts a standby in directory. Call stopAll after an error too.
func (a *Audit) startStandby(ctx context.Context, directory string) (standby *standbyCluster, stopAll func(), err error) {
	target, err := a.startCopy(ctx, filepath.Join(directory, "standby"))
	if err != nil {
		return nil, target.stopCluster, err
	}
	startProcess := func(arguments ...string) (stop func() bool) {
		ctx, cancel := context.WithCancel(ctx)
		results := make(chan bool, 1)
		go func() { results <- a.runWithKills(ctx, arguments...) }()
		return sync.OnceValue(func() bool { cancel(); return <-results })
	}
	standby = &standbyCluster{clusterCopy: target, backupPath: filepath.Join(directory, "backup")}
	standby.stopBackup = startProcess("backup", "--follow", "--output", standby.backupPath, "--full-interval", "10s", "--endpoints", a.endpointList)
	stopApplier := startProcess("restore", "--follow", "--input", standby.backupPath, "--endpoints", target.endpoint)
	return standby, func() { standby.stopBackup(); stopApplier(); target.stopCluster() }, nil
}

// auditStandby records the snapshots of a standby, its content after a promotion, and a restore of a random time.
func (a *Audit) auditStandby(ctx, roundContext context.Context, directory string) error {
	standby, stopAll, err := a.startStandby(ctx, directory)
	defer stopAll()
	if err != nil {
		return err
	}
	if err := a.readStandby(ctx, roundContext, standby.clusterCopy); err != nil {
		return err
	}
	minTS := a.latestTS.Load()
	if !standby.stopBackup() {
		minTS = 0
	}
	if err := a.promoteStandby(ctx, standby.clusterCopy, minTS); err != nil {
		return err
	}
	stopAll()
	if err := retryCall(func(ctx context.Context) error {
		_, err := a.runCommand(ctx, "backup", "--unregister", "--output", standby.backupPath, "--endpoints", a.endpointList)
		return err
	}); err != nil {
		return err
	}
	return a.restoreRandomTime(ctx, standby.backupPath, filepath.Join(directory, "cluster"))
}

// readStandby records snapshots for standbyDuration or until the round ends, and at least one.
func (a *Audit) readStandby(ctx, roundContext context.Context, standby *clusterCopy) error {
	native := standby.frontEnds["native"].(nativeFrontEnd)
	for endTime, readCount := time.Now().Add(standbyDuration), 0; readCount == 0 || roundContext.Err() == nil && time.Now().Before(endTime); {
		if err := retry.Sleep(ctx, standbyReadInterval); err != nil {
			return fmt.Errorf("the standby has served %d reads: %w", readCount, err)
		}
		read := &readRecord{Interface: "standby", EndKey: totalKeyCount}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		var writeErr error
		// The cluster is empty and writable until the applier has started.
		isServed := native.readRows(callContext, read) == nil && readCount+len(read.Rows) > 0
		if isServed {
			readCount++
			appendRecord(&a.recorder, &a.history.StandbyReads, read, "standby.reads")
			_, writeErr = native.database.ExecuteBatch(callContext, client.SetValue(a.encodeKey(1), []byte("standby")))
		}
		if cancel(); isServed && writeErr == nil {
			return errors.New("the standby has committed a write")
		}
	}
	return nil
}

// promoteStandby records the promoted cluster as a read. minTS is 0 unless the backup has reported that it stored all commits up to it.
func (a *Audit) promoteStandby(ctx context.Context, standby *clusterCopy, minTS uint64) error {
	var promotion struct {
		Timestamp uint64 `json:",string"`
	}
	if err := a.runJSONCommand(ctx, &promotion, "promote", "--endpoints", standby.endpoint); err != nil {
		return err
	}
	if minTS != 0 {
		a.incrementCount("promotions.without_loss")
	}
	if promotion.Timestamp < minTS {
		return fmt.Errorf("the standby was promoted at timestamp=%d: expected at least %d after a backup that exited with 0", promotion.Timestamp, minTS)
	}
	if err := a.readRestoredCluster(ctx, standby, "promotion", promotion.Timestamp); err != nil {
		return err
	}
	_, err := standby.frontEnds["native"].(nativeFrontEnd).database.ExecuteBatch(ctx, client.SetValue(a.encodeKey(1), nil))
	return err
}

// RunFencedPromotion promotes a standby with --source-endpoints, under writes and during injectFaults. The standby must have every
// acknowledged write, and only whole ones. The fence is permanent, so this ends a run.
func (a *Audit) RunFencedPromotion(injectFaults func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*resolveTimeout)
	defer cancel()
	directory := filepath.Join(a.config.OutputDirectory, "fenced")
	defer os.RemoveAll(directory)
	standby, stopAll, err := a.startStandby(ctx, directory)
	defer stopAll()
	if err != nil {
		return err
	}
	ended, end := context.WithCancel(ctx)
	end()
	if err := a.readStandby(ctx, ended, standby.clusterCopy); err != nil {
		return err
	}
	writes := a.writeUniqueKeysDuring(func() {
		var faults sync.WaitGroup
		faults.Go(injectFaults)
		time.Sleep(time.Second + rand.N(callTimeout))
		err = retry.WaitUntil(ctx, func() error {
			_, err := a.runCommand(ctx, "promote", "--endpoints", standby.endpoint, "--source-endpoints", a.endpointList)
			return err
		})
		faults.Wait()
		time.Sleep(time.Second) // The writers continue, and must be rejected.
	})
	if err != nil {
		return err
	}
	return a.checkUniqueWrites(standby.frontEnds["native"].(nativeFrontEnd).database, writes, &RecoveryReport{})
}

func (a *Audit) restoreRandomTime(ctx context.Context, backupPath, clusterPath string) error {
	var listing struct {
		Windows []struct {
			FirstTS uint64 `json:"first_ts,string"`
			LastTS  uint64 `json:"last_ts,string"`
		}
	}
	if err := a.runJSONCommand(ctx, &listing, "restore", "--list", "--input", backupPath); err != nil {
		return err
	} else if len(listing.Windows) == 0 {
		return errors.New("the continuous backup has no restorable time")
	}
	window := listing.Windows[0]
	return a.restoreBackup(ctx, backupPath, clusterPath, "restore_at", window.FirstTS+rand.Uint64N(window.LastTS-window.FirstTS+1))
}

// checkStandbyReads looks for ascending timestamps at which the primary had the rows of the standby's snapshots.
func (c *checker) checkStandbyReads() {
	var timestamp uint64
	for _, read := range c.StandbyReads {
		actual := make([]value, len(c.versions))
		for _, found := range read.Rows {
			actual[max(found.Key, 0)] = found.Value
		}
		for key := 0; key < len(actual); key++ {
			index := c.findVersionIndex(key, timestamp)
			if c.versions[key][index].matchesValue(actual[key]) {
				continue
			} else if index+1 == len(c.versions[key]) {
				c.reportViolation("standby", "key=%d is %+v at read_ts=%d, but the other keys and the earlier reads need a timestamp from %d on",
					key, actual[key], read.Timestamp, timestamp)
				return
			}
			timestamp, key = c.versions[key][index+1].commitTS, key-1
			if c.findVersion(key+1, timestamp).matchesValue(actual[key+1]) {
				key = -1 // The earlier keys may have changed since.
			}
		}
	}
}
