package runcmd

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestDevnetRefusesAConfigThatTheBuiltInTrainerRefuses(t *testing.T) {
	settings := devnet.NewSettings()
	flags := newDevnetSettingsFlags(&settings)
	testutil.RequireNoError(t, flags.Set("trainer-config", `{"learning_rate": 1e-20}`))
	if err := resolveDevnetSettings("", &settings, flags); err == nil || !strings.Contains(err.Error(), "learning_rate is 1e-20") {
		t.Errorf("error is %v, expected one about learning_rate", err)
	}
}
