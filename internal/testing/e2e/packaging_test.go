//go:build external

package e2e

import (
	"debug/elf"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func requireText(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Fatalf("output lacks %q:\n%s", expected, output)
	}
}

// installArchive unpacks the archive of architecture, and returns its prefix and version.
func installArchive(t *testing.T, release, architecture string) (prefix, version string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(release, "fedledger_v*_linux_"+architecture+".tar.gz"))
	testutil.RequireNoError(t, err)
	requireEqual(t, "archives for "+architecture, 1, len(paths))
	prefix = t.TempDir()
	runProgram(t, "tar", "-xzf", paths[0], "-C", prefix)
	return prefix, strings.Split(filepath.Base(paths[0]), "_")[1]
}

// requireInstalledDevnet runs the binary in binaryDirectory from an empty working directory.
func requireInstalledDevnet(t *testing.T, binaryDirectory string) {
	t.Helper()
	t.Chdir(t.TempDir())
	t.Setenv("PATH", binaryDirectory)
	output := runProgram(t, "fedledger", slices.Concat([]string{"devnet", "--rounds", "2"}, smallFleetFlags)...)
	requireText(t, output, "audit passed")
	requireNoLostRound(t, output)
}

func TestExternalReleaseArchives(t *testing.T) {
	release := buildRelease(t)
	for architecture, emulator := range map[string]string{"amd64": "qemu-x86_64", "arm64": "qemu-aarch64", "arm": "qemu-arm"} {
		prefix, version := installArchive(t, release, architecture)
		binaryPath := filepath.Join(prefix, "bin/fedledger")
		binary, err := elf.Open(binaryPath)
		testutil.RequireNoError(t, err)
		requireEqual(t, architecture+" binary is dynamic", false, binary.Section(".interp") != nil)
		testutil.RequireNoError(t, binary.Close())
		if architecture == runtime.GOARCH {
			emulator = "env"
		}
		output := runProgram(t, emulator, binaryPath, "version")
		requireText(t, output, "fedledger "+version+" ")
		requireText(t, output, "linux/"+architecture+")")
	}
	readChecksums := func(directory string) string { return runProgram(t, "cat", filepath.Join(directory, "SHA256SUMS")) }
	for name, value := range map[string]string{
		"GOFLAGS": "-tags=purego", "GOAMD64": "v2", "GOARM64": "v8.1", "GOEXPERIMENT": "jsonv2", "GZIP": "-1", "TAR_OPTIONS": "--blocking-factor=1", "TZ": "Asia/Tokyo",
	} {
		t.Setenv(name, value)
	}
	requireText(t, readChecksums(release), readChecksums(buildRelease(t, runtime.GOARCH)))

	prefix, _ := installArchive(t, release, runtime.GOARCH)
	requireText(t, runProgram(t, "bash", "-c", `source "$0" && complete -p fedledger`, prefix+"/share/bash-completion/completions/fedledger"), "fedledger")
	checkSystemdUnit(t, prefix)
	requireInstalledDevnet(t, filepath.Join(prefix, "bin"))
}

// checkSystemdUnit requires that systemd knows every setting, and rates the exposure below 2 of 10.
func checkSystemdUnit(t *testing.T, prefix string) {
	unitPath := filepath.Join(prefix, "fedledger@store.service")
	unit := strings.ReplaceAll(runProgram(t, "cat", prefix+"/lib/systemd/system/fedledger@.service"), "/usr/local", prefix)
	testutil.RequireNoError(t, os.WriteFile(unitPath, []byte(unit), 0o600))
	if output := runProgram(t, "systemd-analyze", "verify", unitPath); strings.Contains(output, "fedledger") {
		t.Errorf("systemd-analyze verify:\n%s", output)
	}
	runProgram(t, "systemd-analyze", "security", "--offline=true", "--threshold=20", unitPath)

	// Only the roles with a trainer, which may generate machine code, have writable executable memory.
	for role, isDenied := range map[string]string{"store": "true", "unit": "false", "evaluator": "false"} {
		instancePath := prefix + "/lib/systemd/system/fedledger@" + role + ".service"
		requireText(t, runProgram(t, "systemd-analyze", "security", "--offline=true", "--json=short", "--threshold=20", instancePath),
			`"set":`+isDenied+`,"name":"MemoryDenyWriteExecute="`)
	}
}

func TestExternalInstallationFromGitURL(t *testing.T) {
	repository, err := filepath.Abs(repositoryRoot)
	testutil.RequireNoError(t, err)
	checkout, binaryDirectory := t.TempDir(), t.TempDir()
	runProgram(t, "git", "clone", "--quiet", "--depth=1", "file://"+repository, checkout)
	t.Setenv("GOBIN", binaryDirectory)
	runProgram(t, "go", "-C", checkout, "install", "-trimpath", "./cmd/fedledger")
	testutil.RequireNoError(t, os.RemoveAll(checkout))
	requireInstalledDevnet(t, binaryDirectory)
}

func TestExternalAlertRules(t *testing.T) {
	runProgram(t, "promtool", "check", "config", filepath.Join(repositoryRoot, "deploy/prometheus.yml"))
	runProgram(t, "promtool", "test", "rules", filepath.Join(repositoryRoot, "deploy/alerts_test.yml"))
}

func TestExternalTwoHundredUnitProcessesCompleteRounds(t *testing.T) {
	directory := t.TempDir()
	run := startDevnet(t, executable, directory, strings.Fields("--unit-processes 200 --simulated-units 0 --compromised-units 0 --period 10s")...)
	run.waitForOutput(`saved 200/200`)
	run.waitForOutput(`(?s)(saved 200/200.*){3}`)
	run.requireNoLostRound()
	requireCommand(t, 0, "", "audit", "--genesis", filepath.Join(directory, "genesis.json"))
}
