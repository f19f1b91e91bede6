package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/internal/admin"
)

type rangeCommand struct {
	List           rangeListCommand           `cmd:"" help:"List the ranges with their replicas and leaders."`
	Split          rangeSplitCommand          `cmd:"" help:"Make a key the start of a range."`
	Move           rangeMoveCommand           `cmd:"" help:"Move a replica of the range that holds a key."`
	TransferLeader rangeTransferLeaderCommand `cmd:"" help:"Change the leader of the range that holds a key."`
	Check          rangeCheckCommand          `cmd:"" help:"Compare replicas by checksum. Exit 1 unless they agree."`
}

type rangeListCommand struct {
	connectionFlags
	outputFlags
}

func (c *rangeListCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		ranges, err := session.ListRanges(ctx)
		if err != nil {
			return err
		}
		return c.printReport(map[string][]admin.Range{"ranges": ranges}, func(writer io.Writer) {
			fmt.Fprintln(writer, "RANGE\tSTART\tEND\tLEADER\tVOTERS\tLEARNERS\tSIZE\tLOAD\tSTATE")
			for _, r := range ranges {
				state := "available"
				if !r.IsAvailable {
					state = "unavailable"
				}
				fmt.Fprintf(writer, "%d\t%s\t%s\t%d\t%v\t%v\t%s\t%.0f\t%s\n",
					r.RangeID, cmp.Or(r.StartKey, "(min)"), cmp.Or(r.EndKey, "(max)"), r.LeaderNodeID,
					r.VoterNodeIDs, r.LearnerNodeIDs, humanize.IBytes(r.SizeBytes), r.Load, state)
			}
		})
	})
}

// rangeChangeFlags are shared by the commands that change the range that holds Key.
type rangeChangeFlags struct {
	Key bytesArgument `arg:""`
	escapeFlags
	connectionFlags
}

// changeRange calls change with the stores whose ids or addresses are storeNames.
func (f *rangeChangeFlags) changeRange(
	ctx context.Context, storeNames []string, change func(context.Context, *admin.Session, []admin.Node) error,
) error {
	if err := f.unescapeArguments(&f.Key); err != nil {
		return err
	}
	return f.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return err
		}
		stores := make([]admin.Node, len(storeNames))
		// An address selects the successor of a replaced store, because a range change can be reverted.
		for index, name := range storeNames {
			if stores[index], err = admin.FindCurrentNode(status.Stores, name); err != nil {
				return fmt.Errorf("find store: %w", err)
			}
		}
		return change(ctx, session, stores)
	})
}

type rangeSplitCommand struct{ rangeChangeFlags }

func (c *rangeSplitCommand) Run(ctx context.Context) error {
	return c.changeRange(ctx, nil, func(ctx context.Context, session *admin.Session, _ []admin.Node) error {
		return session.SplitRange(ctx, c.Key.data)
	})
}

type rangeMoveCommand struct {
	From string `required:"" placeholder:"STORE" help:"Id or address of the store that gives up its replica."`
	To   string `required:"" placeholder:"STORE" help:"Id or address of the store that receives it."`
	rangeChangeFlags
}

func (c *rangeMoveCommand) Run(ctx context.Context) error {
	return c.changeRange(ctx, []string{c.From, c.To},
		func(ctx context.Context, session *admin.Session, stores []admin.Node) error {
			if stores[1].State != admin.StateUp {
				return fmt.Errorf("store %d is %s: expected a store that is up in --to", stores[1].NodeID, stores[1].State)
			}
			if err := checkNoMaintenance(stores[1]); err != nil {
				return err
			}
			return session.MoveReplica(ctx, c.Key.data, stores[0].NodeID, stores[1].NodeID)
		})
}

// checkNoMaintenance returns an error if target, the store in --to, may stop at any time.
func checkNoMaintenance(target admin.Node) error {
	if target.MaintenanceTTLMS > 0 {
		return fmt.Errorf("store %d is in maintenance: choose another --to, or run `perkv node maintain %[1]d --end`", target.NodeID)
	}
	return nil
}

type rangeTransferLeaderCommand struct {
	To string `required:"" placeholder:"STORE" help:"Id or address of a store that has a replica."`
	rangeChangeFlags
}

func (c *rangeTransferLeaderCommand) Run(ctx context.Context) error {
	return c.changeRange(ctx, []string{c.To},
		func(ctx context.Context, session *admin.Session, stores []admin.Node) error {
			if err := checkNoMaintenance(stores[0]); err != nil {
				return err
			}
			return session.TransferLeader(ctx, c.Key.data, stores[0].NodeID)
		})
}

type rangeCheckCommand struct {
	Key bytesArgument `arg:"" optional:"" help:"Check only the range that holds this key. Default: every range."`
	escapeFlags
	connectionFlags
	outputFlags
}

func (c *rangeCheckCommand) Run(ctx context.Context) error {
	if err := c.unescapeArguments(&c.Key); err != nil {
		return err
	}
	return c.runSession(ctx, func(session *admin.Session) error {
		failedCount := 0
		for key, hasMore := c.Key.data, true; hasMore; hasMore = len(key) > 0 && !c.Key.isSet {
			check, err := c.checkRange(ctx, session, key)
			if err != nil {
				return err
			}
			if key = check.NextKey; !check.IsConsistent {
				failedCount++
			}
		}
		if failedCount > 0 {
			return negativeAnswerError{fmt.Errorf("%d ranges have a voter whose checksum differs or is missing", failedCount)}
		}
		return nil
	})
}

func (c *rangeCheckCommand) checkRange(
	ctx context.Context, session *admin.Session, key []byte,
) (admin.RangeCheck, error) {
	ctx, cancel := c.limitTime(ctx)
	defer cancel()
	check, err := session.CheckRange(ctx, key)
	if err != nil {
		return check, err
	}
	return check, c.printReport(check, func(writer io.Writer) {
		if check.IsConsistent {
			fmt.Fprintf(writer, "range %d: consistent\n", check.RangeID)
			return
		}
		fmt.Fprintf(writer, "range %d: check failed\n", check.RangeID)
		for _, replica := range check.Replicas {
			fmt.Fprintf(writer, "  store %d: %s\n", replica.NodeID, cmp.Or(replica.Failure, replica.Checksum))
		}
	})
}
