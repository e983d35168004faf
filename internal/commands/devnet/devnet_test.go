package devnet

import "testing"

func TestFormatCommandLineQuotesShellSyntax(t *testing.T) {
	const expected = `/bin/fedledger --config 'my net/it'\''s $HOME.toml'`
	if actual := formatCommandLine([]string{"/bin/fedledger", "--config", "my net/it's $HOME.toml"}); actual != expected {
		t.Errorf("command line is %s, expected %s", actual, expected)
	}
}
