package cli

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// listTwoValues returns two values that flag accepts, which differ at least in their text.
func listTwoValues(t *testing.T, flag *pflag.Flag) [2]string {
	for _, values := range [][2]string{{"1", "2"}, {"true", "false"}, {"1s", "2s"}, {"UTC", "Europe/Berlin"}, {"private", "public"}} {
		if flag.Value.Set(values[0]) == nil && flag.Value.Set(values[1]) == nil {
			return values
		}
	}
	t.Logf("flag --%s accepts no pair of the test's values", flag.Name)
	return [2]string{}
}

func TestNoCommandDropsARepeatedFlag(t *testing.T) {
	checkedCount := 0
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			_, isList := flag.Value.(pflag.SliceValue)
			values := listTwoValues(t, flag)
			if isList || values[0] == "" {
				return
			}
			arguments := append(strings.Fields(command.CommandPath())[1:], "--"+flag.Name+"="+values[0], "--"+flag.Name+"="+values[1])
			for count := 0; count < 9 && command.ValidateArgs(make([]string, count)) != nil; count++ {
				arguments = append(arguments, "argument")
			}
			if actual := clitest.RunCommand(t, arguments...); actual.ExitCode != cmdutil.ExitUsage || !strings.Contains(actual.Stderr, "takes one value") {
				t.Errorf("arguments %q: result is %+v, expected a usage error for the repeated flag", arguments, actual)
			}
			checkedCount++
		})
	}
	checkCommand(newRootCommand())
	if checkedCount < 100 {
		t.Errorf("checked %d flags, expected at least 100", checkedCount)
	}
}

func TestNoCommandTakesAURLForALocalPath(t *testing.T) {
	t.Chdir(t.TempDir())
	const url = "gs://bucket/name"
	checkedCount := 0
	requireRefusal := func(arguments ...string) {
		actual := clitest.RunCommand(t, arguments...)
		if checkedCount++; actual.ExitCode != cmdutil.ExitUsage || !strings.Contains(actual.Stderr, "only a local path") {
			t.Errorf("arguments %q: result is %+v, expected a usage error for the URL", arguments, actual)
		}
	}
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
		arguments := strings.Fields(command.CommandPath())[1:]
		for count := 0; count < 9 && command.ValidateArgs(make([]string, count)) != nil; count++ {
			arguments = append(arguments, "argument")
		}
		if arguments := slices.Clone(arguments); slices.Contains(arguments, "argument") {
			arguments[len(arguments)-1] = url
			requireRefusal(arguments...)
		}
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if regexp.MustCompile(`^(output|state|genesis|config|plot|.*directory|.*-file)$`).MatchString(flag.Name) {
				requireRefusal(append(slices.Clone(arguments), "--"+flag.Name, url)...)
			}
		})
	}
	checkCommand(newRootCommand())
	testutil.RequireEqual(t, "at least 50 paths were checked", checkedCount >= 50, true)

	testutil.RequireNoError(t, os.WriteFile("store.toml", []byte("version = 1\ndata_directory = '"+url+"'\n"), 0o600))
	if actual := clitest.RunCommand(t, "store"); !strings.Contains(actual.Stderr, "data_directory is the URL") {
		t.Errorf("result is %+v, expected an error for data_directory", actual)
	}
	testutil.RequireEqual(t, "file count", len(testutil.RequireValue(os.ReadDir("."))), 1)
}
