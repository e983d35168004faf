// Package version reports the release of the running binary.
package version

import "runtime/debug"

// Get returns the module version that the Go toolchain recorded in the binary: the
// release tag, a pseudo-version with the commit, or "(devel)".
func Get() string {
	if buildInfo, isAvailable := debug.ReadBuildInfo(); isAvailable && buildInfo.Main.Version != "" {
		return buildInfo.Main.Version
	}
	return "(devel)"
}
