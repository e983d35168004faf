package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// SubmitUnitReport sends report to depots until three have accepted it, so that an honest one
// passes it on to all stores.
func (c *Client) SubmitUnitReport(ctx context.Context, report *protocol.SignedUnitReport) error {
	body, sources := protocol.Encode(report), c.sources.listForUpload(report.Report.Round, report.Report.Unit)
	var failures []error
	for missingCount := protocol.WeakQuorum; missingCount > 0; missingCount = len(failures) {
		if missingCount > len(sources) {
			return summarizeFailures("submit the unit report", failures)
		}
		failures = make([]error, missingCount)
		var group sync.WaitGroup
		for index, source := range sources[:missingCount] {
			group.Go(func() {
				request := transport.Request{Method: http.MethodPost, Path: httpapi.PathUnitReports, Body: bytes.NewReader(body), ContentLength: int64(len(body))}
				_, failures[index] = c.requestBody(ctx, source, c.newTimeouts(), request, httpapi.MaxProofSize)
			})
		}
		group.Wait()
		sources, failures = sources[missingCount:], slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	}
	return nil
}

// FleetReadiness counts the recently seen units by their support for a protocol version.
type FleetReadiness struct {
	ReadyCount    uint32 `json:"ready_count"`
	NotReadyCount uint32 `json:"not_ready_count"`
	// SourceCount is the number of depots or mirrors that answered.
	SourceCount int `json:"source_count"`
}

// GetFleetReadiness returns the medians of the depots' counts for version, which follows the one in
// force. It needs five depots, or all mirrors if there are fewer, so each median lies between two
// honest counts.
func (c *Client) GetFleetReadiness(ctx context.Context, version uint64) (*FleetReadiness, error) {
	var readyCounts, notReadyCounts []uint32
	var failures []error
	var countedDepots protocol.DepotSet
	for _, response := range c.broadcastRequest(ctx, maxFailoverTimeout, func() transport.Request { return transport.Request{Path: httpapi.PathFleet} }) {
		var fleet httpapi.Fleet
		err := response.Err
		if err == nil && (json.Unmarshal(response.Body, &fleet) != nil || fleet.NextVersion != version || fleet.ReadyCount > fleet.SeenCount) {
			err = fmt.Errorf("the response is not a count for protocol version %d", version)
		}
		if err != nil {
			failures = append(failures, &SourceError{URL: response.URL, DepotIndex: response.DepotIndex, Err: err})
			continue
		}
		if response.DepotIndex >= 0 {
			if countedDepots.Contains(response.DepotIndex) {
				continue
			}
			countedDepots = countedDepots.Add(response.DepotIndex)
		}
		readyCounts, notReadyCounts = append(readyCounts, fleet.ReadyCount), append(notReadyCounts, fleet.SeenCount-fleet.ReadyCount)
	}
	count := len(readyCounts)
	if quorum := min(protocol.Quorum, countGroups(c.sources.listForRead())); count < quorum {
		return nil, summarizeFailures(fmt.Sprintf("%d of the required %d depots counted the fleet", count, quorum), failures)
	}
	slices.Sort(readyCounts)
	slices.Sort(notReadyCounts)
	return &FleetReadiness{ReadyCount: readyCounts[count/2], NotReadyCount: notReadyCounts[(count-1)/2], SourceCount: count}, nil
}
