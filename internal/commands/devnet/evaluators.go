package devnet

import (
	"errors"
	"path/filepath"
	"regexp"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/protocol"
)

// RoleEvaluator selects the evaluator key in DeriveKey.
const RoleEvaluator Role = "evaluator"

func (s *Settings) listEvaluators() (evaluators []protocol.Evaluator) {
	for depotIndex := 0; s.HasEvaluators && depotIndex < s.DepotCount; depotIndex++ {
		plan := &Plan{KeySeed: s.KeySeed}
		evaluators = append(evaluators, protocol.Evaluator{Depot: FormatDepotName(depotIndex),
			OperatorKey: plan.DeriveKey(RoleOperator, depotIndex).GetPublicKey(),
			Key:         plan.DeriveKey(RoleEvaluator, depotIndex).GetPublicKey()})
	}
	return evaluators
}

// startEvaluators keeps existing files. A new evaluator validates on the held-out hours of the unit processes.
func (l *launcher) startEvaluators() error {
	for depotIndex, evaluator := range l.Settings.listEvaluators() {
		name, settings := evaluator.Depot+"/evaluator", config.NewEvaluator()
		settings.GenesisFile, settings.MonitoringAddress = filepath.Join("..", GenesisFileName), ""
		settings.DataFiles = []string{filepath.Join("..", "unit-*", sensorFileName)}
		if settings.IsDataRaw = l.Settings.RawDataPaths != nil; settings.IsDataRaw {
			settings.DataFiles = nil
			for _, path := range l.Settings.RawDataPaths {
				settings.DataFiles = append(settings.DataFiles, regexp.QuoteMeta(path)) // A glob has the same escapes.
			}
		}
		if l.Settings.TrainerCommand != "" {
			settings.TrainerCommand = []string{"/bin/sh", "-c", l.Settings.TrainerCommand}
			settings.TrainerDirectory = l.Settings.TrainerDirectory
		}
		path := filepath.Join(l.Directory, name)
		err := writeMissingKey(path+".key", (&Plan{KeySeed: l.Settings.KeySeed}).DeriveKey(RoleEvaluator, depotIndex))
		if isMissing(path + ".toml") {
			err = errors.Join(err, config.Write(path+".toml", settings))
		}
		if err == nil {
			arguments := []string{l.Executable, "evaluator", "--config", path + ".toml"}
			_, err = l.cluster.Start(ProcessSpec{Name: name, Arguments: arguments})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
