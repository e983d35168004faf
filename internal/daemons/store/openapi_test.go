package store_test

import (
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"go.yaml.in/yaml/v3"

	"github.com/ciderlane/fedledger/internal/daemons/explorer"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// publicPatterns implements httpserver.Mux.
type publicPatterns map[string]bool

func (p publicPatterns) Handle(pattern string, _ flow.Class, _ httpserver.HandlerFunc) {
	if !strings.Contains(pattern, httpapi.PathPeerPrefix) {
		p[pattern] = true
	}
}

func requireSameKeys[Actual any](t *testing.T, name string, expected map[string]bool, actual map[string]Actual) {
	t.Helper()
	if expected, actual := slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)); !slices.Equal(expected, actual) {
		t.Errorf("openapi.yaml has the %s\n%q, expected\n%q", name, actual, expected)
	}
}

func TestOpenAPIMatchesRoutesAndStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, err := os.ReadFile("../../../docs/openapi.yaml")
		testutil.RequireNoError(t, err)
		var document struct {
			Paths      map[string]map[string]any
			Components struct {
				Schemas map[string]struct{ Properties map[string]any }
			}
		}
		testutil.RequireNoError(t, yaml.Unmarshal(data, &document))

		documented, registered := publicPatterns{}, publicPatterns{}
		for path, operations := range document.Paths {
			for method := range operations {
				documented[strings.ToUpper(method)+" "+strings.TrimSuffix(path, "{tile}")] = true
			}
		}
		for _, group := range newTestCluster(t, teststores.Options{}).startDepots(1).getNode(0).Daemon.BuildRouteGroups() {
			if _, isWebPage := group.(explorer.Handlers); !isWebPage {
				group.RegisterRoutes(registered)
			}
		}
		requireSameKeys(t, "operations", registered, documented)

		fieldNames := map[string]bool{}
		for field := range reflect.TypeFor[httpapi.Status]().Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			fieldNames[name] = true
		}
		requireSameKeys(t, "status fields", fieldNames, document.Components.Schemas["Status"].Properties)
	})
}

// allPatterns implements httpserver.Mux.
type allPatterns map[string]bool

func (p allPatterns) Handle(pattern string, _ flow.Class, _ httpserver.HandlerFunc) {
	p[pattern] = true
}

func TestEveryRouteIsReviewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reviewPath = "../../../journal/store-routes.md"
		review, registered := string(testutil.RequireValue(os.ReadFile(reviewPath))), allPatterns{}
		for _, group := range newTestCluster(t, teststores.Options{}).startDepots(1).getNode(0).Daemon.BuildRouteGroups() {
			group.RegisterRoutes(registered)
		}
		for pattern := range registered {
			if !strings.Contains(review, "`"+pattern+"`") {
				t.Errorf("%s lacks the route %s; review its cost and add it", reviewPath, pattern)
			}
		}
	})
}
