package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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
			if actual := runCommand(t, arguments...); actual.exitCode != exitUsage || !strings.Contains(actual.stderr, "takes one value") {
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
