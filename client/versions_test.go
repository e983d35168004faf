package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveNewerHead serves a head whose header and state have an unknown layout.
func serveNewerHead(version uint64) mockstore.Fault {
	return mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		httpserver.WriteValue(writer, httpserver.CacheNever, []any{protocol.SignedCheckpoint{}, []any{[]any{version, "header"}, []any{}, []any{version, "state"}}})
	}).RestrictTo(httpapi.PathHead)
}

func TestNewerVersionIsAcceptedFromThreeDepots(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline - 100) })
		setFaults(network.Stores[:2], serveNewerHead(99))
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent, FailoverTimeout: shortFailoverTimeout})
		setFaults(network.Stores[2:], mockstore.RefuseWith(protocol.CodeForbidden))
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)

		// Depots 5 and 6 have missed the upgrade.
		setFaults(network.Stores[2:5], serveNewerHead(6))
		setFaults(network.Stores[5:], nil)
		view := c.GetView()
		if _, err = c.Sync(newContext(t)); !errors.Is(err, client.ErrUnsupportedVersion) || !strings.Contains(err.Error(), "install fedledger 0.6 or later") {
			t.Fatalf("error is %v, expected a request for release 0.6", err)
		}
		testutil.RequireEqual(t, "view", c.GetView(), view)
		if _, err = c.WaitForRound(newContext(t), view.GetRound().Number); !errors.Is(err, client.ErrUnsupportedVersion) {
			t.Fatalf("error of WaitForRound is %v, expected %v", err, client.ErrUnsupportedVersion)
		}
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0)
	})
}

func TestStateFilesOfANewerReleaseAreNotReset(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		view := *openSyncedClient(t, network, client.Options{}).GetView()
		view.Head.Last.Header.Version = 6
		for _, content := range [][]any{{6, "another", "layout"}, {1, &view}} {
			directory := t.TempDir()
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "checkpoint.cbor"), protocol.Encode(content), 0o600))
			_, err := client.Open(network.Network, client.Options{StateDirectory: directory, ResetDamagedState: true})
			testutil.RequireEqual(t, "required version", protocol.GetNewerVersion(err), 6)
		}
	})
}

func TestTwoDepotsCannotMoveTheFleetReadiness(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		serveFleet := func(readyCount, seenCount uint32) mockstore.Fault {
			return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
				_ = httpserver.WriteJSON(writer, httpserver.CacheNever, httpapi.Fleet{ReadyCount: readyCount, SeenCount: seenCount, NextVersion: 3})
			}
		}
		c := openClient(t, network, client.Options{})
		setFaults(network.Stores[2:5], serveFleet(60, 100))
		for _, fault := range []mockstore.Fault{serveFleet(0, 1<<31), serveFleet(1<<31, 1<<31), serveFleet(0, 0)} {
			setFaults(network.Stores[:2], fault)
			readiness := testutil.RequireValue(c.GetFleetReadiness(newContext(t), 3))
			testutil.RequireEqual(t, "readiness", *readiness, client.FleetReadiness{ReadyCount: 60, NotReadyCount: 40, SourceCount: 5})
		}
		network.Stores[4].SetFault(nil)
		_, err := c.GetFleetReadiness(newContext(t), 3)
		requireClass(t, err, client.ErrUnavailable)
	})
}

func TestUnitReportCostAndFailover(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		setFaults(network.Stores[:], func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusAccepted)
		})
		report := protocol.SignUnitReport(network.Network.ID, network.UnitKeys[0], protocol.UnitReport{Round: 1, Software: protocol.Software{Release: "v0.2.0", LatestVersion: 2}})
		c := openClient(t, network, client.Options{})
		testutil.RequireNoError(t, c.SubmitUnitReport(newContext(t), report))
		t.Logf("report of %d bytes: %+v", len(protocol.Encode(report)), c.GetTraffic())
		testutil.RequireEqual(t, "requests", c.GetTraffic().RequestCount, 3)
		setFaults(network.Stores[:4], mockstore.RefuseWith(protocol.CodeNotFound))
		testutil.RequireNoError(t, c.SubmitUnitReport(newContext(t), report))
		network.Stores[6].SetFault(mockstore.RefuseWith(protocol.CodeNotFound))
		requireClass(t, c.SubmitUnitReport(newContext(t), report), client.ErrUnavailable)
	})
}
