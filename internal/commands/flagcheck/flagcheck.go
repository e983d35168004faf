// Package flagcheck refuses command lines of which the flag parser would ignore a part.
package flagcheck

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// SetArguments makes root run arguments. A flag that is not a list fails before the command
// starts if it is given twice with different values, of which pflag would keep only the last.
func SetArguments(root *cobra.Command, arguments []string) {
	root.SetArgs(append([]string{}, arguments...)) // cobra reads os.Args if the arguments are nil.
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
		flags.AddFlagSet(command.Flags())
		values := map[*pflag.Flag]string{}
		return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
			_, isList := flag.Value.(pflag.SliceValue)
			if earlier, isRepeated := values[flag]; isRepeated && !isList && earlier != value {
				return fmt.Errorf("flag --%s is given as %q and as %q, but takes one value", flag.Name, earlier, value)
			}
			values[flag] = value
			return nil
		})
	}
}
