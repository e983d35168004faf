package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrReportFormat reports that depots cannot decode a report, because their release lacks one of its fields.
var ErrReportFormat = errors.New("a depot does not know the format of the report")

// SubmitUnitReport sends report to depots until three have accepted it, so that an honest one
// passes it on to all stores.
func (c *Client) SubmitUnitReport(ctx context.Context, report *protocol.SignedUnitReport) error {
	body, sources := protocol.Encode(report), c.sources.listForUpload(report.Report.Round, report.Report.Unit)
	submit := func(ctx context.Context, store source) ([]byte, error) {
		return c.requestBody(ctx, store, c.newTimeouts(), httpclient.Request{
			Method: http.MethodPost, Path: httpapi.PathUnitReports,
			Body: bytes.NewReader(body), ContentLength: int64(len(body)),
		}, httpapi.MaxProofSize)
	}
	// A report is not urgent, so only a failure adds a handshake.
	answerCount := c.GetCommittee().GetWeakQuorum()
	result := hedge.Quorum[source, []byte]{Sources: sources, Ask: submit, AnswerCount: answerCount}.Run(ctx)
	if len(result.Answers) == answerCount {
		return nil
	} else if ctx.Err() != nil {
		return newCancellationError(ctx, "submit the unit report")
	}
	var failures []error
	var formatErr error
	for _, failure := range result.Failures {
		failures = append(failures, failure.Err)
		if code := protocol.GetErrorCode(failure.Err); code == protocol.CodeMalformed || code == protocol.CodeTooLarge {
			formatErr = ErrReportFormat
		}
	}
	return errors.Join(c.summarizeFailures("submit the unit report", failures), formatErr)
}

// FleetReadiness counts the recently seen units by their support for a protocol version or an architecture.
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
	return c.countFleet(ctx, httpapi.PathFleet, httpapi.Fleet{NextVersion: version}, fmt.Sprint("protocol version ", version))
}

// GetArchitectureReadiness is GetFleetReadiness for the units whose trainers declare architecture. If units
// is not empty, it counts only those, which needs depots of protocol version 5.
func (c *Client) GetArchitectureReadiness(ctx context.Context, architecture protocol.Architecture,
	units ...protocol.PublicKey,
) (*FleetReadiness, error) {
	return c.SelectTask(protocol.DefaultTask).GetArchitectureReadiness(ctx, architecture, units...)
}

// GetArchitectureReadiness is Client.GetArchitectureReadiness for the trainers that run t.
func (t *Task) GetArchitectureReadiness(ctx context.Context, architecture protocol.Architecture,
	units ...protocol.PublicKey,
) (*FleetReadiness, error) {
	return t.countFleet(ctx, httpapi.PathFleetArchitectures+string(architecture)+"?task="+t.name.String(),
		httpapi.Fleet{Architecture: architecture, Task: t.name}, "architecture "+string(architecture), units...)
}

// GetTaskReadiness is GetArchitectureReadiness for the units that have a trainer for task, which need not exist yet.
func (c *Client) GetTaskReadiness(ctx context.Context, task protocol.TaskName, units ...protocol.PublicKey,
) (*FleetReadiness, error) {
	path := httpapi.FormatTaskPath(protocol.TaskName(task.String()), httpapi.PathFleet) // It also names the default task.
	return c.countFleet(ctx, path, httpapi.Fleet{Task: task}, "task "+task.String(), units...)
}

// countFleet accepts the responses that have the version, the architecture and the task of expected.
func (c *Client) countFleet(ctx context.Context, path string, expected httpapi.Fleet, description string,
	units ...protocol.PublicKey,
) (*FleetReadiness, error) {
	newRequest := func() httpclient.Request {
		if len(units) == 0 {
			return httpclient.Request{Path: path}
		}
		return httpclient.Request{Method: http.MethodPost, Path: path, Body: bytes.NewReader(protocol.Encode(units))}
	}
	var readyCounts, notReadyCounts []uint32
	var failures []error
	var countedDepots protocol.DepotSet
	for _, response := range c.broadcastRequest(ctx, c.sources.listForRead(), maxFailoverTimeout, newRequest) {
		var fleet httpapi.Fleet
		err := response.Err
		if err == nil && (json.Unmarshal(response.Body, &fleet) != nil || fleet.NextVersion != expected.NextVersion || fleet.Architecture != expected.Architecture ||
			fleet.Task != expected.Task || fleet.ReadyCount > fleet.SeenCount) {
			err = fmt.Errorf("the response is not a count for %s", description)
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
	if quorum := min(c.GetCommittee().GetQuorum(), countGroups(c.sources.listForRead())); count < quorum {
		return nil, c.summarizeFailures(fmt.Sprintf("%d of the required %d depots counted the fleet", count, quorum), failures)
	}
	slices.Sort(readyCounts)
	slices.Sort(notReadyCounts)
	return &FleetReadiness{ReadyCount: readyCounts[count/2], NotReadyCount: notReadyCounts[(count-1)/2], SourceCount: count}, nil
}
