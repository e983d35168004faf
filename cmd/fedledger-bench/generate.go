package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
)

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate SEED",
		Short: "Print a scenario in which random proposals coincide with random faults",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return fmt.Errorf("SEED is %q, expected an unsigned 32-bit integer", arguments[0])
			}
			text, err := scenario.Generate(uint32(seed))
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			return err
		},
	}
}
