// Package flagcheck refuses command lines of which a part would be ignored or misread.
package flagcheck

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// SetArguments makes root run arguments. A flag that is not a list fails before the command
// starts if it is given twice with different values, of which pflag would keep only the last.
// So does a URL as an argument, or as the value of a flag whose usage names a `FILE`, `DIR` or `PATH`.
func SetArguments(root *cobra.Command, arguments []string) {
	root.SetArgs(append([]string{}, arguments...)) // cobra reads os.Args if the arguments are nil.
	root.PersistentPreRunE = func(command *cobra.Command, operands []string) error {
		for _, operand := range operands {
			if err := durable.CheckLocalPath("argument", operand); err != nil {
				return err
			}
		}
		flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
		flags.AddFlagSet(command.Flags())
		values := map[*pflag.Flag]string{}
		return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
			_, isList := flag.Value.(pflag.SliceValue)
			if earlier, isRepeated := values[flag]; isRepeated && !isList && earlier != value {
				return fmt.Errorf("flag --%s is given as %q and as %q, but takes one value", flag.Name, earlier, value)
			}
			values[flag] = value
			if kind, _ := pflag.UnquoteUsage(flag); kind == "FILE" || kind == "DIR" || kind == "PATH" {
				return durable.CheckLocalPath("flag --"+flag.Name, value)
			}
			return nil
		})
	}
}
