package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
)

// rowOutput is the JSON form of a row. The key and the value are escaped.
type rowOutput struct {
	Key    string           `json:"key"`
	Value  string           `json:"value"`
	ReadTS client.Timestamp `json:"read_ts,string"`
}

func newRowOutput(key, value []byte, snapshot *client.Snapshot) rowOutput {
	return rowOutput{admin.EscapeBytes(key), admin.EscapeBytes(value), snapshot.GetTimestamp()}
}

type getCommand struct {
	Key       bytesArgument `arg:""`
	At        timestampFlag `placeholder:"TS" help:"Read at this timestamp or time. Default: now."`
	NoNewline bool          `help:"Print the value without a trailing newline."`
	escapeFlags
	connectionFlags
	outputFlags
}

func (c *getCommand) Run(ctx context.Context) error {
	if err := cmp.Or(c.unescapeArguments(&c.Key), kv.ValidateKey(c.Key.data)); err != nil {
		return err
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		snapshot, err := c.At.openSnapshot(ctx, session.Client)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		value, isFound, err := snapshot.GetValue(ctx, c.Key.data)
		switch {
		case err != nil:
			return err
		case !isFound:
			return negativeAnswerError{fmt.Errorf("key %q not found", c.Key.data)}
		case c.JSON:
			return c.printReport(newRowOutput(c.Key.data, value, snapshot), nil)
		case !c.NoNewline:
			value = append(value, '\n')
		}
		_, err = standardOutput.Write(value)
		return err
	})
}

// commitOutput is the JSON form of a commit.
type commitOutput struct {
	CommitTS client.Timestamp `json:"commit_ts,string"`
}

// writeFlags are shared by the commands that commit a transaction.
type writeFlags struct {
	escapeFlags
	connectionFlags
	outputFlags
}

func (f *writeFlags) commitWrite(ctx context.Context, write func(*client.Transaction) error) error {
	return f.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		commitTS, err := session.Client.RunTransaction(ctx, write)
		if err != nil {
			return err
		}
		return f.printLine(commitOutput{commitTS}, "%d", commitTS)
	})
}

type putCommand struct {
	Key       bytesArgument `arg:""`
	Value     bytesArgument `arg:"" optional:""`
	ValueFile *os.File      `placeholder:"FILE" help:"Read the value from a file, or from standard input for -."`
	writeFlags
}

func (c *putCommand) Run(ctx context.Context) (err error) {
	if c.Value.isSet == (c.ValueFile != nil) {
		return errors.New("expected either <value> or --value-file")
	}
	if err := c.unescapeArguments(&c.Key, &c.Value); err != nil {
		return err
	}
	if c.ValueFile != nil {
		stop := context.AfterFunc(ctx, func() { os.Exit(exitCodeFailure) }) // A read from a terminal ignores ctx.
		c.Value.data, err = io.ReadAll(io.LimitReader(c.ValueFile, 2*kv.MaxValueSize))
		stop()
		if len(c.Value.data) == 2*kv.MaxValueSize { // The rest is unread.
			return fmt.Errorf("--value-file has at least %d bytes: the limit is %d bytes (4 MiB)", len(c.Value.data), kv.MaxValueSize)
		}
	}
	if err := cmp.Or(err, kv.ValidateKey(c.Key.data), kv.ValidateValue(c.Value.data)); err != nil {
		return err
	}
	return c.commitWrite(ctx, func(t *client.Transaction) error { return t.SetValue(c.Key.data, c.Value.data) })
}

type deleteCommand struct {
	Key bytesArgument `arg:""`
	writeFlags
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if err := cmp.Or(c.unescapeArguments(&c.Key), kv.ValidateKey(c.Key.data)); err != nil {
		return err
	}
	return c.commitWrite(ctx, func(t *client.Transaction) error { return t.DeleteKey(c.Key.data) })
}

type scanCommand struct {
	Start    bytesArgument `arg:"" optional:"" help:"First key. Default: the start of the key space."`
	End      bytesArgument `arg:"" optional:"" help:"Exclusive bound. Empty or omitted means unbounded."`
	At       timestampFlag `placeholder:"TS" help:"Read at this timestamp or time. Default: now."`
	Limit    uint32        `placeholder:"COUNT" help:"Maximum number of rows. Default: no limit."`
	Reverse  bool          `help:"List in descending key order."`
	KeysOnly bool          `help:"List the keys without their values."`
	escapeFlags
	connectionFlags
	outputFlags
}

func (c *scanCommand) Run(ctx context.Context) error {
	if err := c.unescapeArguments(&c.Start, &c.End); err != nil {
		return err
	}
	return c.runSession(ctx, func(session *admin.Session) error {
		// A scan has no size limit, so --timeout applies to the wait for each row or page.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(c.Timeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		output := bufio.NewWriter(standardOutput)
		err := c.printRows(ctx, session.Client, output, timer)
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		return errors.Join(err, output.Flush())
	})
}

func (c *scanCommand) printRows(
	ctx context.Context, database *client.Client, output io.Writer, timer *time.Timer,
) error {
	snapshot, err := c.At.openSnapshot(ctx, database)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	encoder, options := json.NewEncoder(output), client.ScanOptions{Limit: int(c.Limit), Reverse: c.Reverse, KeysOnly: c.KeysOnly}
	ctx = coordinator.WithScanObserver(ctx, func([]byte) bool { // A page of invisible keys is progress too.
		timer.Reset(c.Timeout)
		return true
	})
	for row, err := range snapshot.ScanRange(ctx, c.Start.data, c.End.data, options) {
		if err != nil {
			return err
		}
		timer.Stop() // The reader of the output may be slow.
		if escaped := newRowOutput(row.Key, row.Value, snapshot); c.JSON {
			err = encoder.Encode(escaped)
		} else if c.KeysOnly {
			_, err = fmt.Fprintln(output, escaped.Key)
		} else {
			_, err = fmt.Fprintf(output, "%s\t%s\n", escaped.Key, escaped.Value)
		}
		if err != nil {
			return err
		}
		timer.Reset(c.Timeout)
	}
	return nil
}
