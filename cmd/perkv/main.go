// Command perkv runs the nodes of a perkv cluster and is its command-line client. See docs/cli.md.
//
// This package only wires flags to other packages. Each command group has one file and one field in commandLine.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/workload"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commandLine lists the commands. Each has a method Run, which may take the context that a signal cancels.
type commandLine struct {
	Demo    demoCommand    `cmd:"" group:"Clusters" help:"Run the wallet mix on a temporary cluster and kill a store."`
	Cluster clusterCommand `cmd:"" group:"Clusters" help:"Run a cluster of detached processes on this machine."`
	Meta    metaCommand    `cmd:"" group:"Clusters" help:"Run a meta member in the foreground."`
	Store   storeCommand   `cmd:"" group:"Clusters" help:"Run a store in the foreground."`
	Gateway gatewayCommand `cmd:"" group:"Clusters" help:"Serve gRPC and HTTP/JSON in the foreground."`
	TiKV    tikvCommand    `cmd:"" name:"tikv" group:"Clusters" help:"Serve TiKV clients in the foreground."`
	Init    initCommand    `cmd:"" group:"Clusters" help:"Create a cluster from running meta members, once."`

	Get         getCommand         `cmd:"" group:"Data" help:"Print the value of a key. Exit 1 if it is absent."`
	Put         putCommand         `cmd:"" group:"Data" help:"Set a key and print the commit timestamp."`
	Delete      deleteCommand      `cmd:"" group:"Data" help:"Delete a key and print the commit timestamp."`
	DeleteRange deleteRangeCommand `cmd:"" group:"Data" help:"Delete the keys of a span, not atomically, and print their number."`
	Scan        scanCommand        `cmd:"" group:"Data" help:"List the keys and values of a span at one snapshot."`
	Watch       watchCommand       `cmd:"" group:"Data" help:"Print the changes of a span in commit order."`

	Status   statusCommand   `cmd:"" group:"Administration" help:"Show nodes, ranges, locks and the safe point."`
	Events   eventsCommand   `cmd:"" group:"Administration" help:"List the recent elections, outages, stalls and slow calls."`
	Range    rangeCommand    `cmd:"" group:"Administration" help:"List, split, move and check ranges."`
	Node     nodeCommand     `cmd:"" group:"Administration" help:"Remove nodes, and prepare them for maintenance."`
	Settings settingsCommand `cmd:"" group:"Administration" help:"Show and change the settings of a running cluster."`
	Upgrade  upgradeCommand  `cmd:"" group:"Administration" help:"Show the nodes' versions, and finalize a rolling upgrade."`
	Incident incidentCommand `cmd:"" group:"Administration" help:"List and acknowledge events that may have lost data."`
	Snapshot snapshotCommand `cmd:"" group:"Administration" help:"Keep old timestamps readable."`
	Backup   backupCommand   `cmd:"" group:"Administration" help:"Copy the cluster to a directory or to S3, once or continuously."`
	Restore  restoreCommand  `cmd:"" group:"Administration" help:"Load a backup into an empty cluster, or make that a standby."`
	Promote  promoteCommand  `cmd:"" group:"Administration" help:"Make a standby cluster writable."`
	Revert   revertCommand   `cmd:"" group:"Administration" help:"Undo the writes of a time window in a span."`
	Recover  recoverCommand  `cmd:"" group:"Administration" help:"Rebuild ranges or meta after a majority of their disks is lost."`

	Bench   benchCommand   `cmd:"" group:"Tools" help:"Measure a cluster and check its results."`
	Certs   certsCommand   `cmd:"" group:"Tools" help:"Manage the certificates for mutual TLS."`
	Version versionCommand `cmd:"" group:"Tools" help:"Print the version."`

	Completion      completionCommand      `cmd:"" group:"Tools" help:"Print the completion script of a shell."`
	ListCompletions listCompletionsCommand `cmd:"" hidden:""`
}

const (
	exitCodeNegativeAnswer = 1
	exitCodeFailure        = 2
	// exitCodeTakenOver keeps a service manager from restarting a backup or an applier, which would displace its successor.
	exitCodeTakenOver = 4
)

// negativeAnswerError means that a command worked and its answer is "no": a key is absent or a check failed.
type negativeAnswerError struct{ error }

func main() {
	if len(os.Args) > 1 && os.Args[1] == localcluster.RoleStore {
		process.ConfigureMalloc()
	}
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	standardOutput = &interruptibleWriter{ctx: ctx, writer: os.Stdout}
	err := runCommandLine(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintf(errorOutput, "perkv: %.65536s\n", err) // The queue drops a line that exceeds its size.
	}
	errorOutput.Flush(logFlushTimeout)
	if err != nil {
		os.Exit(getExitCode(err))
	}
}

func newParser(ctx context.Context) (*kong.Kong, error) {
	return kong.New(&commandLine{}, append(listMappers(),
		kong.Name("perkv"), kong.Description("A distributed transactional key-value database."),
		kong.DefaultEnvars("PERKV"), kong.WithHyphenPrefixedParameters(true),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 120}),
		kong.Vars{"default_api": workload.DefaultAPI}, kong.BindFor(ctx))...)
}

func runCommandLine(ctx context.Context, arguments []string) error {
	parser, err := newParser(ctx)
	if err != nil {
		return err
	}
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	if err == nil {
		err = rejectIgnoredVariables(command)
	}
	if err != nil {
		return configurationError{fmt.Errorf("%w (see --help)", err)}
	}
	return command.Run()
}

func getExitCode(err error) int {
	if _, isNegative := errors.AsType[negativeAnswerError](err); isNegative {
		return exitCodeNegativeAnswer
	}
	if kv.HasCode(err, pb.Code_CODE_NODE_REMOVED) {
		return localcluster.ExitCodeRemoved
	}
	if backup.IsTakeover(err) {
		return exitCodeTakenOver
	}
	if reportMisconfiguration(err) {
		return exitCodeMisconfigured
	}
	return exitCodeFailure
}
