package unitreports_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/store/unitreports"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const nextVersion = protocol.LatestVersion + 1

func submitReport(node *teststores.Node, signed *protocol.SignedUnitReport) error {
	_, err := node.Send(httpclient.Request{Method: http.MethodPost, Path: httpapi.PathUnitReports, Body: bytes.NewReader(protocol.Encode(signed))})
	return err
}

func waitForFleet(t *testing.T, node *teststores.Node, readyCount, seenCount uint32) {
	t.Helper()
	expected := httpapi.Fleet{ReadyCount: readyCount, SeenCount: seenCount, NextVersion: nextVersion}
	testutil.WaitUntil(t, fmt.Sprintf("depot %d counts %+v", node.DepotIndex, expected), func() bool {
		var actual httpapi.Fleet
		body, err := node.Send(httpclient.Request{Path: httpapi.PathFleet})
		return err == nil && json.Unmarshal(body, &actual) == nil && actual == expected
	})
}

func TestReportsAreVerifiedExchangedAndKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		c.StartDepots(testcommittee.AllDepots)
		c.RunRound(c.NewBlobs(3, 0b11111))
		signReport := func(key *protocol.PrivateKey, round uint64, release string, version uint64) *protocol.SignedUnitReport {
			return protocol.SignUnitReport(c.Fixture.Network.ID, key, protocol.UnitReport{Round: round, Software: protocol.Software{Release: release, LatestVersion: version}})
		}
		first, last := c.Nodes[0], c.Nodes[6]
		waitForFleet(t, first, 0, 3)
		forged := signReport(c.UnitKeys[1], 2, "new", 1)
		forged.Report.Software.LatestVersion = nextVersion
		for _, test := range []struct {
			signed   *protocol.SignedUnitReport
			expected protocol.ErrorCode
		}{
			{signReport(c.UnitKeys[0], 2, "new", nextVersion), ""},
			{signReport(c.UnitKeys[0], 2, "new", nextVersion), ""},
			{signReport(c.UnitKeys[3], 2, "current", protocol.LatestVersion), ""},
			{signReport(c.UnitKeys[0], 1, "replayed", 1), protocol.CodeRateLimited},
			{signReport(c.UnitKeys[1], 3, "new", nextVersion), protocol.CodeRoundNotOpen},
			{signReport(c.UnitKeys[1], 2, "new\n", nextVersion), protocol.CodeInvalidValue},
			{signReport(testchain.DeriveKey("unknown", 0), 2, "new", nextVersion), protocol.CodeUnknownUnit},
			{forged, protocol.CodeInvalidSignature},
		} {
			testutil.RequireEqual(t, fmt.Sprintf("code of %+v", test.signed.Report), protocol.GetErrorCode(submitReport(first, test.signed)), test.expected)
		}
		c.CloseRound()
		waitForFleet(t, last, 1, 4)

		filePath := path.Join(path.Dir(teststores.BlobDirectory), store.UnitReportFileName)
		c.StopDepots(testcommittee.AllDepots)
		last.Crash()
		last.Start()
		waitForFleet(t, last, 1, 4)
		testutil.RequireNoError(t, vfs.WriteFileAtomic(first.FS, filePath, []byte("damaged")))
		first.Start()
		waitForFleet(t, first, 1, 4)
	})
}

func TestFileOfANewerReleaseIsRefused(t *testing.T) {
	fs := crashfs.New()
	testutil.RequireNoError(t, vfs.WriteFileAtomic(fs, "/reports", []byte(`{"version":5}`)))
	_, err := unitreports.Open(unitreports.Options{FS: fs, Path: "/reports"})
	testutil.RequireEqual(t, "required version", protocol.GetNewerVersion(err), 5)
}

func TestDowngradedAndSilentUnits(t *testing.T) {
	const architecture = "0123456789abcdef"
	newPlainReport := func(round uint64) *protocol.UnitReport {
		return &protocol.UnitReport{Round: round, Software: protocol.Software{LatestVersion: 2}, LastFailure: protocol.UnitFailure{Round: round, Cause: protocol.CauseLink}}
	}
	newReport := func(round uint64) *protocol.UnitReport {
		report := newPlainReport(round)
		report.Architectures[0], report.Architectures[1] = architecture, architecture
		return report
	}
	failing, recovered := unitreports.UnitStatus{Report: newReport(4990)}, unitreports.UnitStatus{LastUpdateRound: 4999, Report: newReport(4990)}
	downgraded, silent := unitreports.UnitStatus{LastUpdateRound: 4999, Report: newReport(4000)}, unitreports.UnitStatus{LastUpdateRound: 2983, Report: newReport(2900)}
	fleet := unitreports.CountFleet([]unitreports.UnitStatus{failing, recovered, downgraded, silent, {}}, &protocol.State{Version: 1, Round: protocol.Round{Number: 5000}}, protocol.NewTaskDirectory())
	testutil.RequireEqual(t, "fleet", fleet.Version, httpapi.Fleet{SeenCount: 3, ReadyCount: 2, NextVersion: 2})
	testutil.RequireEqual(t, "architecture", fleet.GetArchitecture(protocol.DefaultTask, architecture), httpapi.Fleet{SeenCount: 3, ReadyCount: 2, Architecture: architecture})
	testutil.RequireEqual(t, "causes", []protocol.FailureCause{failing.GetFailureCause(), recovered.GetFailureCause()}, []protocol.FailureCause{protocol.CauseLink, ""})
}

func TestArchitectureCountsOnlyForTheTasksThatItsTrainerRuns(t *testing.T) {
	const first, second = "1111111111111111", "2222222222222222"
	newStatus := func(extension protocol.UnitReportExtension) unitreports.UnitStatus {
		extension.Architectures[0], extension.Architectures[1] = first, second
		return unitreports.UnitStatus{Report: &protocol.UnitReport{Round: 1, UnitReportExtension: extension}}
	}
	twoTrainers := newStatus(protocol.UnitReportExtension{Tasks: "own", TrainerSets: [6]uint32{0b01, 0b10}})
	directory := &protocol.TaskDirectory{Tasks: []protocol.TaskSpec{
		{}, {Name: "own"}, {Name: "of-own", Source: new(protocol.TaskName("own"))}, {Name: "of-default", Source: new(protocol.DefaultTask)},
	}}
	statuses := []unitreports.UnitStatus{twoTrainers, twoTrainers, newStatus(protocol.UnitReportExtension{})}
	fleet := unitreports.CountFleet(statuses, &protocol.State{}, directory)
	for task, expected := range map[protocol.TaskName][2]uint32{"": {3, 1}, "of-default": {3, 1}, "own": {0, 2}, "of-own": {0, 2}} {
		actual := [2]uint32{fleet.GetArchitecture(task, first).ReadyCount, fleet.GetArchitecture(task, second).ReadyCount}
		testutil.RequireEqual(t, "ready units of task "+task.String(), actual, expected)
	}
}

func FuzzPage(f *testing.F) {
	largest := protocol.SignUnitReport(protocol.Hash{}, testchain.DeriveKey("unit", 0), protocol.UnitReport{
		Round: math.MaxUint64, Software: protocol.Software{Release: strings.Repeat("v", protocol.MaxReleaseLength), LatestVersion: math.MaxUint64},
		LastFailure: protocol.UnitFailure{Round: math.MaxUint64, Cause: protocol.CauseTrainer},
	})
	largest.Report.MissingSensorKey = strings.Repeat("k", protocol.MaxSensorKeyLength)
	for index := range largest.Report.Architectures {
		largest.Report.Architectures[index], largest.Report.TrainerSets[index] = "0123456789abcdef", math.MaxUint32
	}
	largest.Report.Tasks, largest.Report.MonthlyByteLimit = strings.Repeat("t", 33*protocol.MaxTaskCount), math.MaxUint64
	largest = protocol.SignUnitReport(protocol.Hash{}, testchain.DeriveKey("unit", 0), largest.Report)
	f.Add(protocol.Encode(&unitreports.Page{Reports: []protocol.SignedUnitReport{*largest}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := protocol.Decode[unitreports.Page](data)
		if err != nil {
			return
		}
		for _, signed := range page.Reports {
			if size := len(protocol.Encode(&signed)); signed.Verify(protocol.Hash{}) == nil && size > protocol.MaxUnitReportSize {
				t.Fatalf("valid report has %d bytes, expected at most %d", size, protocol.MaxUnitReportSize)
			}
		}
	})
}

// A store of release 0.4.0 requests pages without a query. It cannot decode a page that has a missing sensor key, and
// would request the same page in every round.
func TestMissingSensorKeyReachesOnlyStoresThatRequestIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		c.StartDepots(testcommittee.AllDepots)
		c.RunRound(c.NewBlobs(3, 0b11111))
		waitForFleet(t, c.Nodes[0], 0, 3)
		for index, sensorKey := range []string{"interval", "", "aggregation"} {
			report := protocol.UnitReport{Round: 2, Software: protocol.Software{LatestVersion: nextVersion}}
			report.MissingSensorKey = sensorKey
			signed := protocol.SignUnitReport(c.Fixture.Network.ID, c.UnitKeys[index], report)
			testutil.RequireNoError(t, submitReport(c.Nodes[0], signed))
		}
		c.CloseRound()
		waitForFleet(t, c.Nodes[6], 3, 3)
		client := httpclient.New(c.Stack, httpclient.Options{Key: c.StoreKeys[6]})
		defer client.Close()
		target := transport.NewPinnedTarget(c.Nodes[0].Store.Address, c.StoreKeys[0].GetPublicKey())
		request := httpclient.Request{Path: unitreports.PathChanges + "0"}
		body := testutil.RequireValue(client.Fetch(t.Context(), target, request, 1<<20))
		var sensorKeys []string
		for _, signed := range testutil.RequireValue(protocol.Decode[unitreports.Page](body)).Reports {
			sensorKeys = append(sensorKeys, signed.Report.MissingSensorKey)
		}
		testutil.RequireEqual(t, "sensor keys in the page", sensorKeys, []string{""})
	})
}
