package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// sourceVersion is the release that this source tree is, or will become.
const sourceVersion = "v0.5.0"

// releaseVersion is set by the linker in release archives.
var releaseVersion string

// getVersion returns the version of the release, or else sourceVersion with the commit that the toolchain recorded.
func getVersion() string {
	if buildInfo, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		for _, setting := range buildInfo.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", sourceVersion, setting.Value)
			}
		}
	}
	return cmp.Or(releaseVersion, sourceVersion)
}

type versionCommand struct{ outputFlags }

func (c *versionCommand) Run() error {
	result := struct {
		Version   string `json:"version"`
		GoVersion string `json:"go_version"`
		Platform  string `json:"platform"`
	}{getVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return c.printResult(result, func(output io.Writer) {
		fmt.Fprintln(output, "quoreg", result.Version, result.GoVersion, result.Platform)
	})
}
