package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/revert"
)

// revertOutput is the JSON form of one key's outcome. The key and the values are escaped, and an absent value is omitted.
type revertOutput struct {
	Action       revert.Action `json:"action"`
	Key          string        `json:"key"`
	ValueBefore  *string       `json:"value_before,omitempty"`
	ValueAfter   *string       `json:"value_after,omitempty"`
	CurrentValue *string       `json:"current_value,omitempty"`
}

type revertSummary struct {
	IsDryRun             bool `json:"is_dry_run"`
	RestoredCount        int  `json:"restored_count"`
	DeletedCount         int  `json:"deleted_count"`
	WrittenSinceCount    int  `json:"written_since_count"`
	AlreadyRestoredCount int  `json:"already_restored_count"`
}

type revertCommand struct {
	spanArguments
	After        timestampFlag `required:"" env:"-" placeholder:"TS" help:"Timestamp or time to return to. Later writes are undone."`
	Until        timestampFlag `required:"" env:"-" placeholder:"TS" help:"Timestamp or time of the last write to undo."`
	DryRun       bool          `help:"Write nothing, and list every key."`
	RetryTimeout time.Duration `default:"2m" help:"Time without progress after which the command fails."`
	connectionFlags
	outputFlags
}

func (c *revertCommand) Run(ctx context.Context) error {
	start, end, err := c.getBounds()
	if err != nil {
		return err
	}
	if c.RetryTimeout <= 0 {
		return fmt.Errorf("--retry-timeout is %s: expected a positive duration", c.RetryTimeout)
	}
	summary, output := revertSummary{IsDryRun: c.DryRun}, bufio.NewWriterSize(os.Stdout, 64<<10)
	err = c.runSession(ctx, func(session *admin.Session) error {
		return revert.RevertWindow(ctx, session, revert.Options{
			StartKey: start, EndKey: end, AfterTS: c.After.value, UntilTS: c.Until.value,
			IsDryRun: c.DryRun, RetryTimeout: c.RetryTimeout,
			ReportOutcomes: func(outcomes []revert.Outcome) error {
				for _, outcome := range outcomes {
					summary.countAction(outcome.Action)
					c.printOutcome(output, outcome)
				}
				return output.Flush()
			},
		})
	})
	switch {
	case errors.Is(err, revert.ErrNoProgress):
		return fmt.Errorf("%w within --retry-timeout (%s): check `perkv status`, and run the same command again to continue", err, c.RetryTimeout)
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted: run the same command again to continue")
	case errors.Is(err, client.ErrSnapshotTooOld):
		return fmt.Errorf("%w: for an earlier state, restore a backup into another cluster with `perkv restore --at`", err)
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(summary)
	}
	verbs := "Restored %d keys and deleted %d."
	if c.DryRun {
		verbs = "Dry run: would restore %d keys and delete %d."
	}
	_, err = fmt.Printf(verbs+" Left %d that were written since, and %d that already have their earlier value.\n",
		summary.RestoredCount, summary.DeletedCount, summary.WrittenSinceCount, summary.AlreadyRestoredCount)
	return err
}

func (s *revertSummary) countAction(action revert.Action) {
	switch action {
	case revert.ActionRestored:
		s.RestoredCount++
	case revert.ActionDeleted:
		s.DeletedCount++
	case revert.ActionWrittenSince:
		s.WrittenSinceCount++
	case revert.ActionAlreadyRestored:
		s.AlreadyRestoredCount++
	}
}

// printOutcome leaves the errors of its writes to Flush, which reports the first.
func (c *revertCommand) printOutcome(output *bufio.Writer, outcome revert.Outcome) {
	switch {
	case !c.DryRun && (outcome.Action == revert.ActionRestored || outcome.Action == revert.ActionDeleted):
	case c.JSON:
		_ = json.NewEncoder(output).Encode(revertOutput{outcome.Action, admin.EscapeBytes(outcome.Key),
			escapeValue(outcome.ValueBefore), escapeValue(outcome.ValueAfter), escapeValue(outcome.CurrentValue)})
	default:
		fmt.Fprintf(output, "%s\t%s\n", outcome.Action, admin.EscapeBytes(outcome.Key))
	}
}
