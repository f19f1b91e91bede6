package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
)

// listGivenFlags returns the names of the flags that the command line or the environment sets.
func listGivenFlags(command *kong.Context) (names []string) {
	for _, flag := range command.Flags() {
		isOnCommandLine := slices.ContainsFunc(command.Path, func(element *kong.Path) bool { return element.Flag == flag })
		if isOnCommandLine || slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			names = append(names, flag.Name)
		}
	}
	return names
}

// adoptRecordedFlags returns an error for each of givenFlags that contradicts the processes of existing.
func (c *clusterStartCommand) adoptRecordedFlags(existing *localcluster.Cluster, givenFlags []string) error {
	if c.CertsDirectory != "" && existing.CertsDirectory == "" {
		return fmt.Errorf("the cluster in %s was created without TLS: omit --certs-directory", c.Directory)
	}
	nodesByRole := map[string][]*localcluster.Node{}
	for _, node := range existing.Nodes {
		nodesByRole[node.Role] = append(nodesByRole[node.Role], node)
	}
	members, stores := nodesByRole[localcluster.RoleMeta], nodesByRole[localcluster.RoleStore]
	var errs []error
	compareFlag := func(name string, given, recorded any, remedy string) {
		if slices.Contains(givenFlags, name) && fmt.Sprint(given) != fmt.Sprint(recorded) {
			errs = append(errs, fmt.Errorf("--%s is %v, but the cluster in %s has %v: omit the flag, or %s", name, given, c.Directory, recorded, remedy))
		}
	}
	const editRemedy = "edit the commands in cluster.json and restart the nodes"
	compareFlag("store-count", c.StoreCount, len(stores), "use `perkv store --join` and `perkv node remove`")
	compareFlag("meta-count", c.MetaCount, len(members), "use `perkv meta --join` and `perkv node remove`")
	if c.BasePort != 0 {
		_, port, _ := strings.Cut(existing.Nodes[0].Address, ":")
		compareFlag("base-port", c.BasePort, port, "choose another --directory")
	}
	if c.CertsDirectory != "" && !isSameDirectory(c.CertsDirectory, existing.CertsDirectory) {
		compareFlag("certs-directory", c.CertsDirectory, existing.CertsDirectory, "replace the files there")
	}
	if len(stores) > 0 && c.MemoryLimit != 0 {
		compareFlag("memory-limit", strconv.FormatInt(int64(c.MemoryLimit)>>20, 10)+"MiB", findArgument(stores[0], "--memory-limit"), editRemedy)
	}
	if len(stores) > 0 && c.StoreMaxProcs != 0 {
		compareFlag("store-max-procs", c.StoreMaxProcs, findArgument(stores[0], "--max-procs"), editRemedy)
	}
	if len(members) > 0 && c.MetaMaxProcs != 0 {
		compareFlag("meta-max-procs", c.MetaMaxProcs, findArgument(members[0], "--max-procs"), editRemedy)
	}
	if !c.Gateway && existing.GatewayAddress != "" {
		fmt.Fprintln(os.Stderr, "--no-gateway adds no gateway, and the recorded one still runs.")
	}
	c.StoreCount = max(len(stores), int(c.ReplicaCount), 1) // Its default must not limit --replica-count.
	return errors.Join(errs...)
}

func isSameDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// findArgument returns the value of flagName in the command of node.
func findArgument(node *localcluster.Node, flagName string) string {
	if index := slices.Index(node.Command, flagName); index >= 0 && index+1 < len(node.Command) {
		return node.Command[index+1]
	}
	return "no value"
}

// checkSettingFlags returns an error for each setting flag that differs from the running cluster. The flags of the first start
// cause only a notice, so that a script which repeats that command neither fails nor reverts `perkv settings set`.
func (c *clusterStartCommand) checkSettingFlags(ctx context.Context, cluster *localcluster.Cluster) error {
	given, err := c.buildSettings()
	if err != nil || given.SizeVT() == 0 {
		return err
	}
	givenSettings := admin.ConvertSettings(given)
	givenSettings.OutcomeRetentionMS = given.OutcomeRetentionMs // The conversion supplies its default.
	flags := connectionFlags{Endpoints: cluster.Endpoints, CertsDirectory: cluster.CertsDirectory, Timeout: c.Timeout}
	return flags.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return err
		}
		current, initial := listSettings(status.Settings), listSettings(admin.ConvertSettings(cluster.InitialSettings))
		for index, flag := range listSettings(givenSettings) {
			switch flag.value {
			case 0, current[index].value:
			case initial[index].value:
				fmt.Fprintf(os.Stderr, "--%s is %s, but `perkv settings set` has changed it to %s, which applies.\n",
					flag.name, flag.text, current[index].text)
			default:
				err = errors.Join(err, fmt.Errorf("--%s is %s, but the cluster in %s, which is now serving, has %s: omit the flag, or run "+
					"`perkv settings set %[1]s %[2]s --endpoints %[5]s`", flag.name, flag.text, c.Directory, current[index].text,
					strings.Join(cluster.Endpoints, ",")))
			}
		}
		return err
	})
}
