package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	// KeptWithGroupCount counts the keys that stay because of another key of their group, or because of its size.
	KeptWithGroupCount int `json:"kept_with_group_count"`
}

type revertCommand struct {
	spanArguments
	After        timestampFlag `required:"" env:"-" placeholder:"TS" help:"Timestamp or time to return to. Later writes are undone."`
	Until        timestampFlag `required:"" env:"-" placeholder:"TS" help:"Timestamp or time of the last write to undo."`
	DryRun       bool          `help:"Write nothing, and list every key."`
	AllowPartial bool          `env:"-" help:"Revert each key by itself, even if that undoes only part of a transaction."`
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
	summary, output := revertSummary{IsDryRun: c.DryRun}, bufio.NewWriterSize(standardOutput, 64<<10)
	options := revert.Options{
		StartKey: start, EndKey: end, ReportRepetition: printRepetition,
		AllowsPartialTransactions: c.AllowPartial, IsDryRun: c.DryRun, RetryTimeout: c.RetryTimeout,
		ReportOutcomes: func(outcomes []revert.Outcome) error {
			for _, outcome := range outcomes {
				summary.countAction(outcome.Action)
				c.printOutcome(output, outcome)
			}
			return output.Flush()
		},
	}
	if c.After.relativeText != "" || c.Until.relativeText != "" {
		options.RelativeWindow = c.After.describeArgument() + "," + c.Until.describeArgument()
	}
	err = c.runSession(ctx, func(session *admin.Session) error {
		resolveContext, cancel := context.WithTimeout(ctx, c.RetryTimeout)
		defer cancel()
		if err := resolveRelativeTimes(resolveContext, session.Client, &c.After, &c.Until); errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w (%v)", revert.ErrNoProgress, err)
		} else if err != nil {
			return err
		}
		options.AfterTS, options.UntilTS = c.After.value, c.Until.value
		return revert.RevertWindow(ctx, session, options)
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
	}
	if err := c.printSummary(summary); err != nil {
		return err
	}
	if leftCount := summary.WrittenSinceCount + summary.KeptWithGroupCount; leftCount > 0 && !c.AllowPartial {
		return negativeAnswerError{fmt.Errorf("%d listed keys keep the window's writes, because their transactions cannot be undone whole: "+
			"widen the span for %s, and repair the others, or pass --allow-partial if the keys are independent", leftCount, revert.ActionGroupOutsideSpan)}
	}
	return nil
}

func printRepetition(holdName string, afterTS, untilTS client.Timestamp) {
	fmt.Fprintf(errorOutput, "perkv: repeating the window of this command's first run, after %s until %s: for another window, pass absolute times, "+
		"or run `perkv snapshot release %s`\n", formatTimestamp(uint64(afterTS)), formatTimestamp(uint64(untilTS)), holdName)
}

func (c *revertCommand) printSummary(summary revertSummary) error {
	verbs := "Restored %d keys and deleted %d."
	if c.DryRun {
		verbs = "Dry run: would restore %d keys and delete %d."
	}
	return c.printLine(summary, verbs+" Left %d that were written since, %d with their groups, and %d that were already restored.",
		summary.RestoredCount, summary.DeletedCount, summary.WrittenSinceCount, summary.KeptWithGroupCount, summary.AlreadyRestoredCount)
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
	case revert.ActionGroupWrittenSince, revert.ActionGroupOutsideSpan, revert.ActionGroupTooLarge:
		s.KeptWithGroupCount++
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
