package main

import (
	"runtime"
	"runtime/debug"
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
	return c.printLine(map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": platform},
		"perkv %s (%s, %s)", getVersion(), runtime.Version(), platform)
}
