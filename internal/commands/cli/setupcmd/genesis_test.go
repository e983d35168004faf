package setupcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSigningYieldsGenesisOnlyWithAllSignatures(t *testing.T) {
	t.Chdir(t.TempDir())
	create := "genesis create --name transit --units units.csv --round-period 20s --min-updates 1 --retain-blobs 288"
	for index := range testcommittee.DepotCount {
		operatorKey := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", fmt.Sprintf("key generate operator-%d.key", index))
		initialize := fmt.Sprintf("depot init --name d%[1]d --host d%[1]d.invalid --directory d%[1]d --operator-key %s", index, operatorKey)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "d"+fmt.Sprint(index)+".invalid:7701", initialize)
		clitest.RequireOutput(t, cmdutil.ExitUsage, "already exists", initialize)
		create += fmt.Sprintf(" d%d/depot.json", index)
	}
	if err := os.WriteFile("units.csv", []byte("key,name\n"+protocol.GeneratePrivateKey().GetPublicKey().String()+",Main St\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	clitest.RequireOutput(t, cmdutil.ExitUsage, "min_updates is 1, expected", create+" --sample-size 0")
	clitest.RequireOutput(t, cmdutil.ExitUsage, "min_updates is 2, but the network has 1 unit", strings.Replace(create, "--min-updates 1", "--min-updates 2", 1))
	clitest.RequireOutput(t, cmdutil.ExitUsage, `unknown field "steps"`, create+` --trainer-config {"steps":1}`)
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "signed by 0 of 7", create)
	clitest.RequireOutput(t, cmdutil.ExitUsage, "already exists", create)
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "min-round-duration 16s", "genesis show genesis.json")
	const modelFlags = " --model " + initialModelFileName + " --l2-bound 1"
	for flags, expectedText := range map[string]string{"": "pretrained false", modelFlags: "pretrained true", modelFlags + " --pretrained=false": "pretrained false"} {
		path := t.TempDir() + "/genesis.json"
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", create+flags+" --output "+path)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, expectedText, "genesis show "+path)
	}
	clitest.RequireOutput(t, cmdutil.ExitFailure, "does not list", "genesis sign genesis.json --key operator-0.key --depot d1/depot.json")
	for index := range testcommittee.DepotCount {
		if _, err := cmdutil.ReadNetworkFile("genesis.json"); protocol.GetErrorCode(err) != protocol.CodeNoQuorum {
			t.Fatalf("with %d signatures the error is %v", index, err)
		}
		clitest.RequireOutput(t, cmdutil.ExitFailure, "missing: d6", "genesis merge genesis.json --output merged.json")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", fmt.Sprintf("genesis sign genesis.json --key operator-%[1]d.key --depot d%[1]d/depot.json", index))
	}
	if err := os.Mkdir("other", 0o700); err != nil {
		t.Fatal(err)
	}
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", create+" --stop-names public --time-zone America/Chicago --output other/genesis.json")
	clitest.RequireOutput(t, cmdutil.ExitSuccess, `time-zone "America/Chicago"`, "genesis show other/genesis.json")
	for path, isPublic := range map[string]bool{"genesis.json": false, "other/genesis.json": true} {
		if file, err := os.ReadFile(path); err != nil || strings.Contains(string(file), "Main St") != isPublic {
			t.Errorf("%s has the stop's name: %t; read error: %v", path, !isPublic, err)
		}
	}
	clitest.RequireOutput(t, cmdutil.ExitFailure, "other/genesis.json has fingerprint", "genesis merge genesis.json other/genesis.json --output merged.json")
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "signed by 7 of 7", "genesis merge genesis.json genesis.json --output merged.json")
	network, err := cmdutil.ReadNetworkFile("merged.json")
	if err != nil {
		t.Fatal(err)
	}
	model, err := os.ReadFile(initialModelFileName)
	if err != nil || protocol.HashBytes(model) != network.Genesis.Model.Model || network.Genesis.Retention != (protocol.Retention{BlobRounds: 288}) {
		t.Fatalf("genesis has model %s and retention %+v; read error: %v", network.Genesis.Model.Model, network.Genesis.Retention, err)
	}
}

func TestUnitListAcceptsSpreadsheetExports(t *testing.T) {
	expected := []protocol.Unit{{Key: protocol.PublicKey{0xab}, Name: "#1; Norte"}, {Key: protocol.PublicKey{2}, Name: "=1+1"}}
	first, second := expected[0].Key.String(), expected[1].Key.String()
	for _, content := range []string{
		"key,name\n" + first + ",#1; Norte\n" + second + ",=1+1\n",
		"name,key\n#1; Norte," + first + "\nname,key\n=1+1," + second,
		"\ufeffNew units\r\n\r\nStop Name;Public Key\r\n\"#1; Norte\";" + strings.ToUpper(first) + "\r\n;\r\n=1+1; " + second + "\r\n=1+1;" + second,
	} {
		if actual, err := netconfig.ParseUnitList([]byte(content), true); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q: units are %v, error is %v", content, actual, err)
		}
	}
	for content, expectedText := range map[string]string{
		"key,name\n" + first + ",a\n" + first + ",b\n": "another name on line 2",
		"key,name\n" + first + ",Caf\xe9\n":            "is not UTF-8",
		"key,name\n1.2E+63,a\n":                        "line 2",
		"key,name\n" + first + ",\n":                   "line 2",
	} {
		if _, err := netconfig.ParseUnitList([]byte(content), true); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%q: error is %v, expected %q", content, err, expectedText)
		}
	}
}

func TestUnitInitPrintsItsEnrollmentList(t *testing.T) {
	t.Chdir(t.TempDir())
	key := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory unit")
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "key,name\n"+key+`,"Main,North"`, "unit init --directory unit --name Main,North")
	clitest.RequireOutput(t, cmdutil.ExitUsage, "formula", "unit init --directory unit --name =1+1")
}

func TestUnitInitResolvesDataFileInWorkingDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	if actual := clitest.RunCommand(t, "unit", "init", "--directory", "unit", "--data-file", "counts.csv"); actual.ExitCode != cmdutil.ExitSuccess {
		t.Fatalf("result is %+v, expected success", actual)
	}
	settings := config.NewUnit()
	testutil.RequireNoError(t, config.Load("unit/unit.toml", settings))
	if expected, _ := filepath.Abs("counts.csv"); settings.DataFile != expected {
		t.Errorf("data_file is %s, expected %s", settings.DataFile, expected)
	}
}

func TestGenesisMergeReportsFirstInvalidCopy(t *testing.T) {
	t.Chdir(t.TempDir())
	// The first copy fails later than the missing second one.
	if err := cmdutil.ReplaceFile("first.json", []byte(strings.Repeat(" ", 1<<18))); err != nil {
		t.Fatal(err)
	}
	clitest.RequireOutput(t, cmdutil.ExitFailure, "first.json: not a genesis file", "genesis merge first.json second.json --output merged.json")
}

func TestGenesisMergeWritesAFileWithoutALargeUnitList(t *testing.T) {
	t.Chdir(t.TempDir())
	network := testchain.NewFixture(testchain.Options{Version: protocol.Version3, UnitCount: 1, ExtraUnitCount: protocol.MaxUnpagedUnitCount}).Network
	testutil.RequireNoError(t, os.WriteFile("signed.json", testutil.RequireValue(network.FormatFile()), 0o600))
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "unit-genesis.json omits the unit list", "genesis merge signed.json --output genesis.json")
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "65537 units", "genesis show genesis.json")
	if output := clitest.RequireOutput(t, cmdutil.ExitSuccess, "unit list omitted", "genesis show unit-genesis.json"); !strings.Contains(output, network.ID.String()) {
		t.Errorf("output lacks fingerprint %s: %s", network.ID, output)
	}
	operatorKey := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "key generate operator.key")
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "depot init --name d0 --host 127.0.0.1 --directory depot --operator-key "+operatorKey)
	testutil.RequireNoError(t, os.Rename("unit-genesis.json", "depot/genesis.json"))
	for _, commandLine := range []string{
		"genesis sign depot/genesis.json --key operator.key --depot depot/depot.json",
		"genesis merge depot/genesis.json --output other.json",
		"validator --config depot/validator.toml",
		"store --config depot/store.toml",
	} {
		clitest.RequireOutput(t, cmdutil.ExitFailure, "omits the unit list", commandLine)
	}
}

func TestGenesisTakesFourToSixteenDepots(t *testing.T) {
	t.Chdir(t.TempDir())
	units := "key,name\n" + protocol.GeneratePrivateKey().GetPublicKey().String() + ",Main St\n"
	testutil.RequireNoError(t, os.WriteFile("units.csv", []byte(units), 0o600))
	create := "genesis create --name transit --units units.csv --min-updates 1"
	expectedTexts := map[int]string{
		4:  "4 depots, of which 1 may be faulty: 3 sign a block or a proposal, 3 store an update, 2 sign a model",
		6:  "6 depots, of which 1 may be faulty: 5 sign a block or a proposal, 3 store an update, 2 sign a model",
		16: "16 depots, of which 5 may be faulty: 11 sign a block or a proposal, 11 store an update, 6 sign a model",
	}
	for count := 1; count <= 17; count++ {
		operatorKey := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", fmt.Sprintf("key generate operator-%d.key", count))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", fmt.Sprintf(
			"depot init --name d%[1]d --host d%[1]d.invalid --directory d%[1]d --operator-key %s", count, operatorKey))
		create += fmt.Sprintf(" d%d/depot.json", count)
		if count < 4 || count > 16 {
			clitest.RequireOutput(t, cmdutil.ExitUsage, "a network needs 4 to 16 depots", create)
		} else if expectedText := expectedTexts[count]; expectedText != "" {
			path := t.TempDir() + "/genesis.json"
			clitest.RequireOutput(t, cmdutil.ExitUsage, "write_quorum is 12", create+" --write-quorum 12")
			clitest.RequireOutput(t, cmdutil.ExitSuccess, expectedText, create+" --output "+path)
			clitest.RequireOutput(t, cmdutil.ExitSuccess, expectedText, "genesis show "+path)
		}
	}
}
