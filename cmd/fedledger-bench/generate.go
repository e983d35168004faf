package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
)

func newGenerateCommand() *cobra.Command {
	var protocolVersion uint64
	command := &cobra.Command{
		Use:   "generate SEED",
		Short: "Print a scenario in which random proposals coincide with random faults",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return fmt.Errorf("SEED is %q, expected an unsigned 32-bit integer", arguments[0])
			}
			text, err := scenario.GenerateForVersion(uint32(seed), protocolVersion)
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			return err
		},
	}
	command.Flags().Uint64Var(&protocolVersion, "protocol-version", 0, "first protocol version of the network; by default, SEED draws one from 1 to 3")
	return command
}
