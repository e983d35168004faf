package architecture

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A program that embeds the light client or the auditor links no database, metrics or crash reporting.
func TestPublicPackagesLinkOnlySmallModules(t *testing.T) {
	permittedPrefixes := []string{modulePrefix, "golang.org/x/", "github.com/fxamacker/cbor/", "github.com/x448/float16",
		"github.com/oasisprotocol/curve25519-voi/", "filippo.io/edwards25519", "github.com/klauspost/compress"}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}",
		modulePrefix+"client", modulePrefix+"audit", modulePrefix+"training").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if !slices.ContainsFunc(permittedPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
			t.Errorf("a public package links %s", path)
		}
	}
}
