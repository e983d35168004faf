package server

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/daemons/store/unitreports"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
)

func TestQueriesApplyTheirParameters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		QueryHandlers{Service: query.NewService(f.ledger, &unitreports.Registry{})}.RegisterRoutes(testfeed.UnpacedMux{ServeMux: f.mux})
		unitPath := "units/" + f.UnitKeys[0].GetPublicKey().String()
		for path, expected := range map[string]string{
			"overview":                    `"summary_count":2,`,
			"series":                      `"points":[{"index":0,"first_round":1,"round":1,`,
			"series?length=1":             `"points":[{"index":1,"first_round":2,"round":2,`,
			"series?length=0":             `"points":[]`,
			"series?length=all":           `"code":"malformed"`,
			"rounds?offset=2":             `"total":2,"items":[]`,
			"rounds?offset=-1":            `"code":"malformed"`,
			"rounds/1":                    `"total":8,`,
			"rounds/1?filter=missing":     `"total":5,`,
			"rounds/first":                `"code":"malformed"`,
			"blocks/2":                    `"replace_depot"`,
			"blocks/3?offset=2":           `"name":"stop-2"`,
			"blocks/18446744073709551616": `"code":"malformed"`,
			unitPath:                      `"updates":[{"round":2,`,
			unitPath + "?before_round=2":  `"updates":[{"round":1,`,
			unitPath + "?before_round=0":  `"updates":[]`,
			"rounds?end=1":                `"offset":1,`,
			"rounds/1/events":             `"role":"operator","name":"depot-4"}]`,
			"events?end=0":                `"total":1,"items":[]`,
			"proposal-heights":            `[2,`,
			unitPath + "/rounds?end=1":    `"offset":1,`,
			"faults?min_missed=2":         `"counts":{"silent":`,
			"faults.csv?min_missed=2":     `,stop-7,silent,,2,`,
			"faults.csv?min_missed=0":     `"code":"invalid_value"`,
			"rounds.csv?length=1":         "released_round,discarded\n2,2,",
			"units/00":                    `"code":"malformed"`,
			"search?text=STOP-7":          `"total":1,`,
			"search?text=%ff":             `"total":0,`,
		} {
			if actual := f.sendRequest(http.MethodGet, httpapi.PathExplorerPrefix+path, nil).Body.String(); !strings.Contains(actual, expected) {
				t.Errorf("%s has body %s, expected it to contain %s", path, actual, expected)
			}
		}
	})
}
