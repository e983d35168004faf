package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOnlyAFirstUnitUsesEarlierHours(t *testing.T) {
	for name, testCase := range map[string]struct {
		isInGenesis, isNetworkNew, isVersion1, hasReceipt, hasOption, hasUsedNoise, hasShorterPeriod, expected bool
	}{
		"first unit":                   {isInGenesis: true, isNetworkNew: true, expected: true},
		"replacement":                  {isNetworkNew: true},
		"replacement in version 1":     {isVersion1: true},
		"lost record":                  {isInGenesis: true, hasReceipt: true},
		"lost record in a new network": {isInGenesis: true, isNetworkNew: true, hasReceipt: true},
		"lost record and receipts":     {isInGenesis: true, isNetworkNew: true, hasUsedNoise: true},
		"lost record in version 1":     {isVersion1: true, hasReceipt: true, hasUsedNoise: true},
		"shorter period":               {isInGenesis: true, isNetworkNew: true, hasShorterPeriod: true},
		"unit of release 0.1.0":        {isVersion1: true, hasReceipt: true, expected: true},
		"train_on_earlier_readings":    {hasOption: true, expected: true},
	} {
		settings, genesis := config.NewUnit(), &protocol.Genesis{Version: protocol.Version2}
		settings.DataDirectory, settings.DataFile, settings.TrainOnEarlierReadings = t.TempDir(), "stop.csv", testCase.hasOption
		key := testutil.RequireValue(keyfile.ReadOrGenerate(filepath.Join(settings.DataDirectory, unit.KeyFileName)))
		if testCase.isInGenesis {
			genesis.Units = []protocol.Unit{{Key: key.GetPublicKey()}}
		}
		if testCase.isVersion1 {
			genesis.Version = protocol.Version1
		}
		if directory := filepath.Join(settings.DataDirectory, "receipts"); testCase.hasReceipt {
			testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "1.json"), nil, 0o600))
		}
		if testCase.hasUsedNoise {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(settings.DataDirectory, "used-noise"), nil, 0o600))
		}
		clock := trainer.Clock{IsNetworkNew: testCase.isNetworkNew, Round: 100}
		if genesis.Config.Parameters = protocol.NewParameters(5*time.Minute, nil); testCase.hasShorterPeriod {
			clock.Round = 10_000
		}
		actual := NewSensorSource(settings, genesis, vfs.Default, nil).MayUseEarlierHours(clock)
		testutil.RequireEqual(t, name, actual, testCase.expected)
	}
}
