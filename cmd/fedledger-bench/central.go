package main

import (
	"encoding/json"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/central"
)

func newCentralCommand() *cobra.Command {
	command := &cobra.Command{Use: "central", Short: "Measure an ideal central server, which only sends models and discards updates"}
	command.AddCommand(newCentralLoadCommand(), &cobra.Command{
		Use: "serve HOST:PORT", Short: "Run the server until interrupted", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", arguments[0])
			if err != nil {
				return err
			}
			command.Println("listening on", listener.Addr())
			return central.Serve(command.Context(), listener)
		},
	})
	return command
}

func newCentralLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load HOST:PORT", Short: "Run the units, and print one line of JSON per round", Args: cobra.ExactArgs(1)}
	workloadName := command.Flags().String("workload", "compact", "`NAME` of the sizes: reference, compact or unsliced")
	roundCount := command.Flags().Uint("rounds", 3, "`COUNT` of rounds")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		workload, isKnown := central.Workloads[*workloadName]
		if !isKnown {
			return fmt.Errorf("--workload is %q, expected reference, compact or unsliced", *workloadName)
		}
		fleet := central.NewFleet(arguments[0])
		for range *roundCount {
			result, err := fleet.RunRound(command.Context(), workload)
			if err == nil {
				err = json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
