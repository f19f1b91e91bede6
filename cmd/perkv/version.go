package main

import (
	"runtime"
	"runtime/debug"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	clusterversion "github.com/perkv/perkv/internal/version"
	"github.com/perkv/perkv/internal/wal"
)

// version is set for a release with -ldflags "-X main.version=v1.2.3".
var version string

func getVersion() string {
	if version != "" {
		return version
	}
	if info, isFound := debug.ReadBuildInfo(); isFound {
		return info.Main.Version
	}
	return "unknown"
}

type versionCommand struct{ outputFlags }

func (c *versionCommand) Run() error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	formats := map[string]int{
		"wire": transport.WireVersion, "data_directory": datadir.FormatVersion, "log": wal.FormatVersion,
		"storage": mvcc.FormatVersion, "backup": backup.FormatVersion,
	}
	report := map[string]any{
		"version": getVersion(), "go_version": runtime.Version(), "platform": platform, "format_versions": formats,
		"min_cluster_version": clusterversion.Oldest, "max_cluster_version": clusterversion.Latest,
	}
	return c.printLine(report, "perkv %s (%s, %s)\nCluster versions: %d to %d\nFormats: wire %d, data directory %d, log %d, storage %d, backup %d",
		getVersion(), runtime.Version(), platform, clusterversion.Oldest, clusterversion.Latest,
		formats["wire"], formats["data_directory"], formats["log"], formats["storage"], formats["backup"])
}
