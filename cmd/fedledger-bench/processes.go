package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
)

// newProcessCommand returns the command of one process of a run.
func newProcessCommand(name, short string, run func(*cobra.Command, *scenario.Deployment) error) *cobra.Command {
	var deployment scenario.Deployment
	command := &cobra.Command{Use: name + " SCENARIO.toml --addresses LIST", Short: short, Args: cobra.ExactArgs(1)}
	addresses := command.Flags().String("addresses", "", "comma-separated `LIST` of host:port, one per depot or one per store in depot order")
	command.Flags().StringVar(&deployment.Directory, "directory", "bench-data", "`DIR` for keys, data and logs")
	command.Flags().StringVar(&deployment.EventDirectory, "events", "", "`DIR` for event files (default: events in --directory)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		deployment.ScenarioPath = arguments[0]
		deployment.EventDirectory = cmp.Or(deployment.EventDirectory, filepath.Join(deployment.Directory, "events"))
		if deployment.Scenario, err = scenario.Load(deployment.ScenarioPath); err != nil {
			return err
		}
		if deployment.Layout, err = scenario.ParseLayout(*addresses, deployment.Depots.Count, deployment.Depots.StoreCount); err != nil {
			return fmt.Errorf("--addresses: %w", err)
		}
		if deployment.Executable, err = os.Executable(); err != nil {
			return err
		}
		return run(command, &deployment)
	}
	return command
}

func newDepotCommand() *cobra.Command {
	var machineIndex int
	command := newProcessCommand("depot", "Run the validator and stores of one machine until interrupted",
		func(command *cobra.Command, deployment *scenario.Deployment) error {
			return deployment.RunDepot(command.Context(), machineIndex)
		})
	command.Flags().IntVar(&machineIndex, "index", 0, "index `I` of this machine in --addresses, from 0")
	return command
}

func newNodeCommand() *cobra.Command {
	var node devnet.Node
	command := newProcessCommand("node", "Run one validator or store; depot and run start this",
		func(command *cobra.Command, deployment *scenario.Deployment) error {
			return deployment.RunNode(command.Context(), node)
		})
	command.Hidden = true
	command.Flags().StringVar((*string)(&node.Role), "role", "", "validator or store")
	command.Flags().IntVar(&node.DepotIndex, "depot", 0, "index of the depot")
	command.Flags().IntVar(&node.StoreIndex, "store", 0, "index of the store in the depot")
	return command
}

func newLoadCommand() *cobra.Command {
	var shard devnet.Shard
	command := newProcessCommand("load", "Simulate a shard of the units until the last round has finished",
		func(command *cobra.Command, deployment *scenario.Deployment) error {
			return deployment.RunLoad(command.Context(), shard, command.OutOrStdout())
		})
	command.Flags().TextVar(&shard, "shard", devnet.Shard{Count: 1}, "run shard `I/N` of the units, counting from 0")
	return command
}

func newObserveCommand() *cobra.Command {
	return newProcessCommand("observe", "Start the run once every load is ready, measure publication and audit every round",
		func(command *cobra.Command, deployment *scenario.Deployment) error {
			return deployment.RunObserver(command.Context(), command.OutOrStdout())
		})
}
