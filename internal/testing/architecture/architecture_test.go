// Package architecture checks the rules on imports that docs/architecture.md states.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePrefix   = "github.com/ciderlane/fedledger/"
	repositoryRoot = "../../.."
)

var groupPattern = regexp.MustCompile(`^internal/((ledger|learning|daemons|network|platform|commands)/)?`)

// layers lists the packages from the bottom up, without the prefix that groupPattern matches. A package
// imports only its own and lower layers. An unlisted package has the layer of its parent.
var layers = [][]string{
	{"protocol", "version"},
	{"tensor", "update", "series"},
	{"aggregate", "suspect", "patch", "tiles"},
	{"checkpoint", "notice"},
	{"governance", "release", "round"},
	{"chain"},
	{"consensus"},
	{"validator/engine"},
	{"httpapi", "flow", "diagnosis", "checksums", "tensorboard"},
	{"durable", "vfs", "keyfile", "transport", "admission", "hedge", "csvtable", "notify", "parallel"},
	{"archive", "ledgerdb", "store/blobfiles"},
	{"ledgersync"},
	{"client", "audit"},
	{"validator"},
	{"store/pacing", "store/peers", "store/modelfiles", "store/localledger", "store/replication", "store/upload",
		"store/runningsums", "store/sumexchange", "store/modelsync", "store/publication", "store/repair", "store/unitreports", "store/saturation", "store/query"},
	{"explorer"},
	{"store"},
	{"sensorfile"},
	{"trainer", "privacy", "modelfile"},
	{"training"},
	{"unit", "evaluator"},
	{"config", "daemon", "flagcheck"},
	{"devnet"},
	{"storestatus", "governed"},
	{"cli"},
	{"cmd/fedledger"},
	{"bench", "testing"},
	{"cmd/fedledger-bench"},
}

// purePackages perform no I/O, read no clock and start no goroutine.
var purePackages = []string{
	"protocol", "tensor", "update", "series", "aggregate", "suspect", "patch", "checkpoint", "notice", "governance", "release", "round", "chain", "consensus", "validator/engine", "httpapi", "flow", "diagnosis", "store/sumexchange",
}

// parsePackages returns the source files, without tests, of each package.
func parsePackages(t *testing.T) map[string][]*ast.File {
	t.Helper()
	packages := map[string][]*ast.File{}
	for _, directory := range []string{"protocol", "client", "audit", "training", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(repositoryRoot, directory), func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == ".s" {
				t.Errorf("%s is an assembly file", path)
			}
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testdata") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			name := groupPattern.ReplaceAllString(strings.TrimPrefix(filepath.Dir(path), repositoryRoot+"/"), "")
			packages[name] = append(packages[name], file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return packages
}

// listImports returns the project packages, named as in layers, and the other import paths.
func listImports(files []*ast.File) (project, external []string) {
	paths := map[string]bool{}
	for _, file := range files {
		for _, specification := range file.Imports {
			path, _ := strconv.Unquote(specification.Path.Value)
			paths[path] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		if name, isProject := strings.CutPrefix(path, modulePrefix); isProject {
			project = append(project, groupPattern.ReplaceAllString(name, ""))
		} else {
			external = append(external, path)
		}
	}
	return project, external
}

func findLayer(t *testing.T, name string) int {
	t.Helper()
	for prefix := name; prefix != "."; prefix = filepath.Dir(prefix) {
		if layer := slices.IndexFunc(layers, func(names []string) bool { return slices.Contains(names, prefix) }); layer >= 0 {
			return layer
		}
	}
	t.Errorf("package %s is in no layer", name)
	return 0
}

// Package testing is above cmd/fedledger, so this also keeps test behavior out of the product.
func TestImportsPointDownward(t *testing.T) {
	for name, files := range parsePackages(t) {
		project, external := listImports(files)
		for _, imported := range project {
			if findLayer(t, imported) > findLayer(t, name) {
				t.Errorf("%s imports %s, which is in a higher layer", name, imported)
			}
		}
		if slices.Contains(external, "C") {
			t.Errorf("%s uses cgo", name)
		}
	}
}

func TestPurePackagesHaveNoEffects(t *testing.T) {
	packages := parsePackages(t)
	for _, name := range purePackages {
		if len(packages[name]) == 0 {
			t.Errorf("pure package %s does not exist", name)
		}
		project, external := listImports(packages[name])
		for _, imported := range project {
			if !slices.Contains(purePackages, imported) {
				t.Errorf("%s imports the impure package %s", name, imported)
			}
		}
		for _, imported := range external {
			if root, _, _ := strings.Cut(imported, "/"); slices.Contains([]string{"os", "net", "syscall", "log"}, root) && imported != "net/netip" {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for _, file := range packages[name] {
			for node := range ast.Preorder(file) {
				if _, isGo := node.(*ast.GoStmt); isGo || isClockAccess(node) {
					t.Errorf("%s starts a goroutine or reads the clock", name)
				}
			}
		}
	}
}

func isClockAccess(node ast.Node) bool {
	selector, isSelector := node.(*ast.SelectorExpr)
	if !isSelector {
		return false
	}
	qualifier, isIdentifier := selector.X.(*ast.Ident)
	clockFunctions := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
	return isIdentifier && qualifier.Name == "time" && slices.Contains(clockFunctions, selector.Sel.Name)
}

// The simulated units, including the compromised ones, use only the public client.
func TestFleetUsesOnlyPublicClient(t *testing.T) {
	project, _ := listImports(parsePackages(t)["bench/fleet"])
	if !slices.Contains(project, "client") || slices.Contains(project, "httpapi") {
		t.Errorf("fleet imports %v, expected client and not httpapi", project)
	}
}
