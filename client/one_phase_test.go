package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// onePhaseWriters set "z" in a secondary range, and "a" and the new key "b" in the primary's range, to "new". Each sends method.
var onePhaseWriters = map[string]struct {
	method      transport.Method
	commitWrite func(f *fixture, ctx context.Context) (client.Timestamp, error)
}{
	"transaction": {transport.MethodCommitOnePhase, func(f *fixture, ctx context.Context) (client.Timestamp, error) {
		return f.beginWrites(f.client, "new", "a", "b", "z").Commit(ctx)
	}},
	"batch": {transport.MethodCommitOperations, func(f *fixture, ctx context.Context) (client.Timestamp, error) {
		value := []byte("new")
		result, err := f.client.ExecuteBatch(ctx,
			client.SetValue([]byte("z"), value), client.InsertValue([]byte("b"), value), client.SetValue([]byte("a"), value))
		return result.CommitTS, err
	}},
}

// prepareOnePhaseCommit sets "a" and "z" to "old", and gives both clients their routes.
func (f *fixture) prepareOnePhaseCommit() {
	f.warmUp(client.SetValue([]byte("a"), []byte("old")), client.SetValue([]byte("z"), []byte("old")))
	f.requireReaderValues(f.beginWrites(f.client, ""), "old", "a", "z")
	f.requireValues("old", "a", "z")
	time.Sleep(200 * time.Millisecond)
}

// startOnePhaseCommit runs commitWrite in the background, with filter on every frame from the moment at which it sends method. It
// returns 20 ms after that moment.
func (f *fixture) startOnePhaseCommit(writerName string, filter func(from, to string, frame simnet.FrameInfo) simnet.Action) (
	waitForResult func() (client.Timestamp, error),
) {
	writer, sent := onePhaseWriters[writerName], make(chan struct{})
	markSent := sync.OnceFunc(func() { close(sent) })
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == writer.method {
			markSent()
		}
		select {
		case <-sent:
			return filter(from, to, frame)
		default:
			return simnet.Action{}
		}
	})
	var commit sync.WaitGroup
	var commitTS client.Timestamp
	var err error
	commit.Go(func() { commitTS, err = writer.commitWrite(f, f.ctx) })
	select {
	case <-sent:
	case <-f.ctx.Done():
		f.Fatalf("the client never sent method %d", writer.method)
	}
	time.Sleep(20 * time.Millisecond)
	return func() (client.Timestamp, error) {
		commit.Wait()
		return commitTS, err
	}
}

func (f *fixture) readRow(reader client.Reader, key string) []string {
	value, _, err := reader.GetValue(f.ctx, []byte(key))
	f.requireSuccess(err)
	return []string{key + "=" + string(value)}
}

// The commit timestamp is issued before the snapshot's, but the command is applied only 150 ms later.
func TestReadsWaitForAOnePhaseCommitBelowTheirSnapshot(t *testing.T) {
	reads := map[string]struct {
		readRows func(f *fixture, reader client.Reader) []string
		expected []string
	}{
		"cached key": {func(f *fixture, reader client.Reader) []string { return f.readRow(reader, "a") }, []string{"a=new"}},
		"new key":    {func(f *fixture, reader client.Reader) []string { return f.readRow(reader, "b") }, []string{"b=new"}},
		"secondary":  {func(f *fixture, reader client.Reader) []string { return f.readRow(reader, "z") }, []string{"z=new"}},
		"several keys": {func(f *fixture, reader client.Reader) []string {
			values, err := reader.GetValues(f.ctx, [][]byte{[]byte("a"), []byte("b")})
			f.requireSuccess(err)
			return []string{string(values["a"]), string(values["b"])}
		}, []string{"new", "new"}},
		"scan of a new key": {func(f *fixture, reader client.Reader) []string {
			return f.collectRows(reader, "b", "c", client.ScanOptions{})
		}, []string{"b=new"}},
		"reverse scan": {func(f *fixture, reader client.Reader) []string {
			return f.collectRows(reader, "a", "c", client.ScanOptions{Reverse: true})
		}, []string{"b=new", "a=new"}},
	}
	delays := map[string]func(to string, frame simnet.FrameInfo) bool{
		"oracle response": func(to string, frame simnet.FrameInfo) bool {
			return frame.Method == transport.MethodGetTimestamps && frame.IsReply() && strings.HasPrefix(to, "store")
		},
		"replication": func(to string, frame simnet.FrameInfo) bool {
			return frame.Method == transport.FirstRaftMethod && strings.HasPrefix(to, "store")
		},
	}
	for writerName := range onePhaseWriters {
		for delayName, isDelayed := range delays {
			t.Run(writerName+"/"+delayName, func(t *testing.T) {
				runWithDefaults(t, func(f *fixture) {
					f.prepareOnePhaseCommit()
					waitForResult := f.startOnePhaseCommit(writerName, func(_, to string, frame simnet.FrameInfo) simnet.Action {
						if isDelayed(to, frame) {
							return simnet.Action{Delay: 150 * time.Millisecond}
						}
						return simnet.Action{}
					})
					snapshot := f.openSnapshot()
					var readers sync.WaitGroup
					for readName, read := range reads {
						readers.Go(func() {
							if rows := read.readRows(f, snapshot); !slices.Equal(rows, read.expected) {
								f.Errorf("read %q returned %q: expected %q", readName, rows, read.expected)
							}
						})
					}
					readers.Wait()
					if commitTS, err := waitForResult(); err != nil || commitTS > snapshot.GetTimestamp() {
						f.Fatalf("commit_ts=%d err=%v: expected a commit below read_ts=%d", commitTS, err, snapshot.GetTimestamp())
					}
				})
			})
		}
	}
}

// holdOnePhaseCommit is a filter that holds the requests of one-phase commits.
func holdOnePhaseCommit(_, _ string, frame simnet.FrameInfo) simnet.Action {
	return simnet.Action{Hold: frame.IsStep(transport.MethodCommit) && frame.Method != transport.MethodCommit && !frame.IsReply()}
}

func TestReaderPassesAnAbsentPrimaryWithoutRollingItsSecondaryBack(t *testing.T) {
	for writerName := range onePhaseWriters {
		t.Run(writerName, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareOnePhaseCommit()
				waitForResult := f.startOnePhaseCommit(writerName, holdOnePhaseCommit)
				snapshot := f.openSnapshot()
				f.requireReaderValues(snapshot, "old", "z")
				f.cluster.Network.SetFilter(nil)
				f.releaseHeldRequest()
				_, err := waitForResult()
				f.requireSuccess(err)
				f.requireReaderValues(snapshot, "old", "a", "z")
				f.requireValues("new", "a", "b", "z")
			})
		})
	}
}

func TestOnePhaseCommitFailsAfterAWriterHasExpiredItsSecondary(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareOnePhaseCommit()
		waitForResult := f.startOnePhaseCommit("transaction", func(from, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Hold: from == "client" && holdOnePhaseCommit(from, to, frame).Hold}
		})
		f.commitWrites("other", "z")
		f.releaseHeldRequest()
		_, err := waitForResult()
		f.requireError(err, client.ErrConflict)
		f.requireValues("old", "a")
		f.requireValues("other", "z")
	})
}

// The first copy meets a full disk, so the client rolls "z" back. The second copy would succeed.
func TestDuplicateOfARejectedOnePhaseCommitHasNoEffect(t *testing.T) {
	for writerName, writer := range onePhaseWriters {
		t.Run(writerName, func(t *testing.T) {
			runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
				f.prepareOnePhaseCommit()
				f.fillDisk([]byte("a"))
				f.filterFrames(writer.method, affectFirstFrame(transport.FrameRequest, simnet.Action{Duplicate: true, Hold: true}))
				_, err := writer.commitWrite(f, f.ctx)
				f.requireError(err, client.ErrDiskFull)
				f.findLeader("a").SetDiskFull(false)
				time.Sleep(time.Second)
				f.releaseHeldRequest()
				f.requireValues("old", "a", "z")
			})
		})
	}
}

func TestCommitsWaitForAnUnavailableOracleWithoutBlockingReaders(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareOnePhaseCommit()
		f.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			isTimestamp := frame.Method == transport.MethodGetTimestamps || frame.Method == transport.MethodRelayTimestamps
			return simnet.Action{Drop: isTimestamp && frame.IsReply() && strings.HasPrefix(to, "store")}
		})
		_, err := f.beginWrites(f.client, "first", "c").Commit(f.newDeadline(3 * time.Second)) // The store learns of the outage.
		f.requireUnknown(err)
		var commits sync.WaitGroup
		defer commits.Wait()
		for _, commitWrite := range []func(ctx context.Context) error{
			func(ctx context.Context) error {
				return getError(f.beginWrites(f.observer, "new", "a", "z").Commit(ctx))
			},
			func(ctx context.Context) error {
				return getError(f.observer.ExecuteBatch(ctx, client.SetValue([]byte("b"), []byte("new"))))
			},
		} {
			commits.Go(func() { _ = commitWrite(f.newDeadline(500 * time.Millisecond)) })
		}
		time.Sleep(50 * time.Millisecond)
		values, err := f.openSnapshot().GetValues(f.newDeadline(100*time.Millisecond), [][]byte{[]byte("a"), []byte("b")})
		if err != nil || string(values["a"]) != "old" {
			f.Errorf(`values=%q err=%v: expected "old" without a wait`, values, err)
		}
	})
}

func getError[Result any](_ Result, err error) error { return err }

// Each one-phase commit that a silent leader receives leaves its secondary locked until the range recovers.
func TestUnresponsiveLeaderReceivesOnlyTheFirstOnePhaseCommits(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareOnePhaseCommit()
		requestCount := f.filterFrames(transport.MethodCommitOnePhase, func(simnet.FrameInfo) simnet.Action { return simnet.Action{Drop: true} })
		var commits sync.WaitGroup
		errs := make([]error, 5)
		for index := range errs {
			transaction := f.beginWrites(f.client, "new", fmt.Sprint("a", index), fmt.Sprint("z", index))
			commits.Go(func() { _, errs[index] = transaction.Commit(f.ctx) })
			time.Sleep(200 * time.Millisecond)
		}
		commits.Wait()
		if err := errors.Join(errs[1:]...); err != nil || requestCount.Load() != 1 {
			f.Fatalf("request_count=%d err=%v: expected 1 one-phase request, and that the later transactions commit", requestCount.Load(), err)
		}
	})
}

// No response reaches the client from the primary's range, whose store has just become unreachable.
func TestPrimaryWithoutALeaderLeavesNoSecondaryLocked(t *testing.T) {
	for writerName, writer := range onePhaseWriters {
		t.Run(writerName, func(t *testing.T) {
			runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
				f.prepareOnePhaseCommit()
				f.cluster.Network.IsolateHost(f.findLeader("a").Name)
				_, err := writer.commitWrite(f, f.newDeadline(5*time.Second))
				if f.requireError(err, client.ErrUnavailable); errors.Is(err, client.ErrCommitUnknown) {
					f.Fatalf("err=%v: expected a definite failure", err)
				}
				f.requireSuccess(getError(f.observer.ExecuteBatch(f.newDeadline(100*time.Millisecond), client.DeleteKey([]byte("z")))))
			})
		})
	}
}
