// Package storestatus fetches the statuses of stores, and compares them with the verified head.
package storestatus

import (
	"context"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

type Output struct {
	DepotIndex int              `json:"depot_index"`
	DepotName  string           `json:"depot_name"`
	URL        string           `json:"url"`
	Health     diagnosis.Health `json:"health"`
	Error      string           `json:"error,omitempty"`
	Status     *httpapi.Status  `json:"status,omitempty"`
	// IsBehind also holds if Health names another condition.
	IsBehind bool `json:"-"`
}

// AssessStore interprets the response of a store. view is nil if no head is verified.
func AssessStore(response client.StoreStatus, networkID protocol.Hash, view *client.View) Output {
	output := Output{DepotIndex: response.DepotIndex, DepotName: response.Name, URL: response.URL}
	if response.Err != nil {
		output.Health, output.Error = diagnosis.HealthUnreachable, response.Err.Error()
		return output
	}
	var blockTime protocol.Timestamp
	if view != nil {
		blockTime = view.Head.Last.Header.Time
	}
	if listedName := findListedName(view, response); listedName != "" {
		output.Health, output.Status = diagnosis.AssessListedStore(response.Body, networkID, blockTime, listedName)
	} else {
		output.Health, output.Status = diagnosis.AssessStatus(response.Body, networkID, blockTime)
	}
	if output.Status == nil {
		output.Error = "the response is not a status of this network"
	} else {
		output.IsBehind = diagnosis.IsBehind(output.Status, blockTime)
	}
	return output
}

// findListedName returns the name of the store that sent response in the roster of view, or "".
func findListedName(view *client.View, response client.StoreStatus) string {
	if view == nil || response.DepotIndex < 0 {
		return ""
	}
	depot := &view.Roster[response.DepotIndex]
	for _, store := range depot.Endpoints.Stores {
		if transport.NewPinnedTarget(store.Address, depot.StoreKey).URL == response.URL {
			return store.Name
		}
	}
	return ""
}

func AssessBounds(ctx context.Context, lightClient *client.Task, roundNumber uint64) ([]round.BoundReport, error) {
	manifest, err := lightClient.GetManifest(ctx, roundNumber)
	if err != nil || manifest == nil {
		return []round.BoundReport{}, err
	}
	config, err := lightClient.GetConfig(ctx, manifest.Config)
	if err != nil {
		return []round.BoundReport{}, err
	}
	return round.ReportBounds(manifest, config), nil
}

func (s *Output) FormatDepot() string {
	if s.DepotIndex < 0 {
		return "-"
	}
	return fmt.Sprint(s.DepotIndex, " ", s.DepotName)
}

// FetchTimeout keeps a slow store from delaying the verdict.
const FetchTimeout = 4 * time.Second

func ListReports(stores []Output) (reports []diagnosis.StoreReport) {
	for _, store := range stores {
		reports = append(reports, diagnosis.StoreReport{DepotIndex: store.DepotIndex, Health: store.Health,
			Status: store.Status, IsBehind: store.IsBehind})
	}
	return reports
}

func FetchOutputs(ctx context.Context, lightClient *client.Client, getStatuses func(context.Context) []client.StoreStatus) (stores []Output) {
	ctx, cancel := notify.WithActiveTimeout(ctx, FetchTimeout)
	defer cancel()
	for _, response := range getStatuses(ctx) {
		stores = append(stores, AssessStore(response, lightClient.GetNetwork().ID, lightClient.GetView()))
	}
	return stores
}
