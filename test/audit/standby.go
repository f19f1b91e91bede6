package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// auditStandby runs a continuous backup and a standby, whose processes are killed at random. It records the standby's snapshots, its
// content after a promotion, and a restore of a random time.
func (a *Audit) auditStandby(ctx, roundContext context.Context, directory string) error {
	backupPath := filepath.Join(directory, "backup")
	standby, err := a.startCopy(ctx, filepath.Join(directory, "standby"))
	defer standby.stopCluster()
	if err != nil {
		return err
	}
	var backupProcess, applierProcess sync.WaitGroup
	applierContext, stopApplier := context.WithCancel(ctx)
	backupContext, stopBackup := context.WithCancel(ctx)
	var isStored bool
	backupProcess.Go(func() {
		isStored = a.runWithKills(backupContext, "backup", "--follow", "--output", backupPath, "--full-interval", "10s", "--endpoints", a.endpointList)
	})
	applierProcess.Go(func() {
		a.runWithKills(applierContext, "restore", "--follow", "--input", backupPath, "--endpoints", standby.endpoint)
	})
	stopProcesses := func() { stopBackup(); stopApplier(); backupProcess.Wait(); applierProcess.Wait() }
	defer stopProcesses()
	if err := a.readStandby(ctx, roundContext, standby); err != nil {
		return err
	}
	stopTS := a.latestTS.Load()
	stopBackup()
	backupProcess.Wait()
	if err := a.promoteStandby(ctx, standby, map[bool]uint64{true: stopTS}[isStored]); err != nil {
		return err
	}
	stopProcesses()
	if err := retryCall(func(ctx context.Context) error {
		_, err := a.runCommand(ctx, "backup", "--unregister", "--output", backupPath, "--endpoints", a.endpointList)
		return err
	}); err != nil {
		return err
	}
	standby.stopCluster()
	return a.restoreRandomTime(ctx, backupPath, filepath.Join(directory, "cluster"))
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
