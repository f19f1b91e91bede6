package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/internal/admin"
	clusterversion "github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// settingsFlags parse and validate the settings for `init`, `cluster start` and `settings set`. 0 selects the default.
type settingsFlags struct {
	ReplicaCount     uint32        `placeholder:"COUNT" help:"Replicas of each range. Default: 3; locally, at most the stores."`
	RangeSize        byteSize      `placeholder:"SIZE" help:"Size at which a range splits. Default: 256MiB."`
	GCRetention      time.Duration `placeholder:"DURATION" help:"Time for which old versions stay readable. Default: 10m."`
	OutcomeRetention time.Duration `placeholder:"DURATION" help:"Time for which a commit token resolves. Default: 24h."`
	StoreRepairDelay time.Duration `placeholder:"DURATION" help:"Time after which an unresponsive store's replicas are rebuilt."`
}

func (f *settingsFlags) buildSettings() (*pb.ClusterSettings, error) {
	for flagName, duration := range map[string]time.Duration{
		"--gc-retention": f.GCRetention, "--outcome-retention": f.OutcomeRetention, "--store-repair-delay": f.StoreRepairDelay,
	} {
		if duration != 0 && duration < time.Millisecond {
			return nil, fmt.Errorf("%s is %s: expected at least 1ms", flagName, duration)
		}
	}
	if f.RangeSize != 0 && f.RangeSize < 1<<10 {
		return nil, fmt.Errorf("--range-size is %d bytes: expected at least 1KiB: add a unit, as in 256MiB", f.RangeSize)
	}
	return &pb.ClusterSettings{
		ReplicaCount: f.ReplicaCount, RangeSizeBytes: uint64(f.RangeSize),
		GcRetentionMs: uint64(f.GCRetention.Milliseconds()), StoreRepairDelayMs: uint64(f.StoreRepairDelay.Milliseconds()),
		OutcomeRetentionMs: uint64(f.OutcomeRetention.Milliseconds()),
	}, nil
}

// setting is the value of one flag of settingsFlags.
type setting struct {
	name     string // The flag's name.
	jsonName string // The field's name in admin.Settings.
	value    uint64 // 0 if it is not set.
	text     string // The flag parses it to value.
}

func listSettings(settings admin.Settings) []setting {
	newDuration := func(name string, valueMS uint64) setting {
		return setting{name, strings.ReplaceAll(name, "-", "_") + "_ms", valueMS, formatMilliseconds(valueMS)}
	}
	return []setting{
		{"replica-count", "replica_count", uint64(settings.ReplicaCount), fmt.Sprint(settings.ReplicaCount)},
		{"range-size", "range_size_bytes", settings.RangeSizeBytes, formatExactSize(settings.RangeSizeBytes)},
		newDuration("gc-retention", settings.GCRetentionMS),
		newDuration("outcome-retention", settings.OutcomeRetentionMS),
		newDuration("store-repair-delay", settings.StoreRepairDelayMS),
	}
}

// formatExactSize returns size with a unit if that loses no precision, and otherwise in bytes.
func formatExactSize(size uint64) string {
	for _, text := range []string{humanize.IBytes(size), humanize.Bytes(size)} {
		if parsedSize, err := humanize.ParseBytes(text); err == nil && parsedSize == size {
			return strings.NewReplacer(".0 ", "", " ", "").Replace(text)
		}
	}
	return fmt.Sprintf("%dB", size)
}

// findSetting returns the index in listSettings of name, which may have uppercase letters and underscores.
func findSetting(name string) (int, error) {
	var names []string
	for _, candidate := range listSettings(admin.Settings{}) {
		names = append(names, candidate.name)
	}
	index := slices.Index(names, strings.TrimLeft(strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "_", "-"), "-"))
	if index < 0 {
		return 0, fmt.Errorf("%q is no setting: expected one of %s", name, strings.Join(names, ", "))
	}
	return index, nil
}

// parseSetting returns settings in which only the flag name has a value.
func parseSetting(name, text string) (*pb.ClusterSettings, error) {
	flags := &settingsFlags{}
	parser, err := kong.New(flags, listMappers()...)
	if err != nil {
		return nil, err
	}
	if _, err := parser.Parse([]string{"--" + name + "=" + strings.TrimSpace(text)}); err != nil {
		return nil, err
	}
	change, err := flags.buildSettings()
	if err == nil && change.SizeVT() == 0 {
		err = fmt.Errorf("%s is %q: expected a value above 0", name, text)
	}
	return change, err
}

type settingsCommand struct {
	Get settingsGetCommand `cmd:"" help:"Print the settings, or the value of one."`
	Set settingsSetCommand `cmd:"" help:"Change one setting."`
}

type settingsGetCommand struct {
	Name string `arg:"" optional:"" help:"Name of a flag of 'perkv init', such as gc-retention. Default: all."`
	connectionFlags
	outputFlags
}

func (c *settingsGetCommand) Run(ctx context.Context) error {
	index, err := findSetting(c.Name)
	if c.Name != "" && err != nil {
		return err
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetConfirmedStatus(ctx)
		if err != nil {
			return err
		}
		settings := listSettings(status.Settings)
		if selected := settings[index]; c.Name != "" {
			return c.printLine(map[string]uint64{selected.jsonName: selected.value}, "%s", selected.text)
		}
		return c.printReport(status.Settings, func(writer io.Writer) {
			for _, listed := range settings {
				fmt.Fprintf(writer, "%s\t%s\n", listed.name, listed.text)
			}
		})
	})
}

type settingsSetCommand struct {
	Name  string `arg:"" help:"replica-count, range-size, gc-retention, outcome-retention or store-repair-delay."`
	Value string `arg:"" help:"As for the flag of 'perkv init', such as 5, 512MiB or 1h."`
	connectionFlags
	outputFlags
}

func (c *settingsSetCommand) Run(ctx context.Context) error {
	index, err := findSetting(c.Name)
	if err != nil {
		return err
	}
	change, err := parseSetting(listSettings(admin.Settings{})[index].name, c.Value)
	if err != nil {
		return err
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		if _, err := session.RequireFeature(ctx, clusterversion.LiveAdministration, "a change of a setting"); err != nil {
			return err
		}
		settings, err := session.ChangeSetting(ctx, change)
		if err != nil {
			return err
		}
		changed := listSettings(settings)[index]
		return c.printLine(settings, "%s is %s.", changed.name, changed.text)
	})
}

// printSettingsProgress prints the changes of settings that have not taken full effect.
func printSettingsProgress(writer io.Writer, status *admin.Status) {
	if pendingCount := status.GrowingRangeCount + status.ShrinkingRangeCount; pendingCount > 0 {
		fmt.Fprintf(writer, "Replica count:\t%d of %d ranges have %d voters; %d have fewer and %d have more\n",
			status.RangeCount-pendingCount, status.RangeCount, status.Settings.ReplicaCount,
			status.GrowingRangeCount, status.ShrinkingRangeCount)
	}
	if status.EffectiveGCRetentionMS > status.Settings.GCRetentionMS {
		fmt.Fprintf(writer, "GC retention:\t%s until every client has adapted to the setting, which one of the previous release never does\n",
			formatMilliseconds(status.EffectiveGCRetentionMS))
	}
}
