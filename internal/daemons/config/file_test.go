package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func loadText(t *testing.T, text string, settings File) (directory string, err error) {
	t.Helper()
	directory = t.TempDir()
	path := filepath.Join(directory, "daemon.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return directory, Load(path, settings)
}

func TestFormatRoundTripsAndCommentsEveryKey(t *testing.T) {
	validator, store, unit := NewValidator(), NewStore(), NewUnit()
	validator.BootstrapPeers = []BootstrapPeer{{Address: "depot.example:7700", Key: protocol.PublicKey{1}}}
	store.Name = "it's \"quoted\"\\"
	unit.TrainerCommand = []string{"python3", "train.py", "#not a comment\n# either"}
	for written, decoded := range map[File]File{validator: NewValidator(), store: NewStore(), unit: NewUnit()} {
		expected, err := Format(written)
		if err != nil {
			t.Fatal(err)
		}
		if err := Decode("daemon.toml", expected, decoded); err != nil {
			t.Fatal(err)
		}
		if actual, err := Format(decoded); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("round trip returned %v and\n%s\nexpected\n%s", err, actual, expected)
		}
		for paragraph := range strings.SplitSeq(string(expected), "\n\n") {
			if !strings.HasPrefix(paragraph, "# ") {
				t.Errorf("key has no comment: %q", paragraph)
			}
		}
	}
}

func TestLoadResolvesPathsRelativeToFile(t *testing.T) {
	store := NewStore()
	directory, err := loadText(t, "\uFEFFkey_file = 'keys/a.key'\r\ndata_directory = '/var/lib/store'\r\n", store)
	if err != nil {
		t.Fatal(err)
	}
	actual := [4]string{store.KeyFile, store.GenesisFile, store.DataDirectory, store.WebKeyFile}
	expected := [4]string{filepath.Join(directory, "keys/a.key"), filepath.Join(directory, "genesis.json"), "/var/lib/store", ""}
	if actual != expected {
		t.Errorf("paths are %q, expected %q", actual, expected)
	}
}

func TestLoadNamesInvalidKey(t *testing.T) {
	for _, testCase := range []struct {
		settings       File
		text, expected string
	}{
		{NewValidator(), "\nlisten_addr = ':1'", "daemon.toml:2: listen_addr: unknown key"},
		{NewValidator(), "memory_limit_mib = 'large'", "memory_limit_mib"},
		{NewValidator(), "memory_limit_mib = 2", "memory_limit_mib is 2"},
		{NewValidator(), "version = 6\nlater_key = 1", "install fedledger 0.6"},
		{NewValidator(), "version = 2", "version 2"},
		{NewValidator(), "listen_address = '7700'", "listen_address is \"7700\""},
		{NewValidator(), "monitoring_address = ':9700'", "allow_public_monitoring"},
		{NewValidator(), "listen_address = ':9700'", "listen_address and monitoring_address both use port 9700"},
		{NewValidator(), "bootstrap_peers = [{address = 'a:1'}]", "bootstrap_peers[0]"},
		{NewValidator(), "log_level = 'verbose'", "log_level"},
		{NewValidator(), strings.Repeat("#", MaxFileSize+1), "is larger than"},
		{NewStore(), "web_key_file = 'web.key'", "web_certificate_file and web_key_file"},
		{NewStore(), "web_certificate_file = 'a'\nweb_key_file = './store.key'", "must differ from key_file"},
		{NewStore(), "data_directory = ''", "data_directory is empty"},
		{NewUnit(), "", "data_file and trainer_command"},
		{NewUnit(), "data_file = 'a.csv'\nmodel_file = './a.csv'", "model_file would overwrite"},
		{NewUnit(), "data_file = 'a.csv'\npreferred_depots = [16]", "preferred_depots holds 16"},
	} {
		if _, err := loadText(t, testCase.text, testCase.settings); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("Load(%.60q) returned %v, expected an error with %q", testCase.text, err, testCase.expected)
		}
	}
}

func TestLargestFilesGetShortErrors(t *testing.T) {
	for _, text := range []string{
		strings.Repeat("a.", MaxFileSize/2-2) + "a=1", strings.Repeat("[[a]]\n", MaxFileSize/6), "a=" + strings.Repeat("[", MaxFileSize-2),
	} {
		if _, err := loadText(t, text, NewUnit()); err == nil || len(err.Error()) > 4000 {
			t.Errorf("Load(%.20q) returned %.5000v, expected a short error", text, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("bootstrap_peers = [{address = 'a:1', key = '00'}]"))
	f.Add([]byte("log_level = 'warn'\nmonitoring_address = '[::1]:80'"))
	f.Fuzz(func(t *testing.T, data []byte) {
		settings := NewValidator()
		if Decode("fuzz.toml", data, settings) != nil || settings.Validate() != nil {
			return
		}
		formatted, err := Format(settings)
		if err == nil {
			err = Decode("fuzz.toml", formatted, NewValidator())
		}
		if err != nil {
			t.Errorf("valid settings do not round trip: %v", err)
		}
	})
}
