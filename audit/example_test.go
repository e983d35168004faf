package audit_test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

// startNetwork serves three finished rounds. A real program reads its network with
// protocol.ParseNetwork, and needs no mirror.
func startNetwork(filter testhistory.Filter) (*protocol.Network, *httptest.Server) {
	history := testhistory.New(testchain.Options{})
	history.AppendRounds(3)
	return history.Network, httptest.NewServer(history.NewHandler(filter))
}

func openClient(network *protocol.Network, options client.Options) *client.Client {
	lightClient, err := client.Open(network, options)
	if err != nil {
		panic(err)
	}
	return lightClient
}

func ExampleRun() {
	network, server := startNetwork(nil)
	defer server.Close()
	lightClient := openClient(network, client.Options{Mirrors: []string{server.URL}})
	defer lightClient.Close()

	report, err := audit.Run(context.Background(), lightClient, audit.Options{
		FirstRound: 2,
		OnRound:    func(round audit.RoundReport) { fmt.Println("round", round.Round, round.Outcome, round.Content) },
	})
	fmt.Println(report.BlobCount, "blobs, error:", err)
	// Output:
	// round 2 aggregated verified
	// round 3 aggregated verified
	// 16 blobs, error: <nil>
}

func ExampleFailure() {
	network, server := startNetwork(testhistory.FlipByte("/v1/blobs/2/", 100))
	defer server.Close()
	var faults audit.FaultLog
	lightClient := openClient(network, client.Options{Mirrors: []string{server.URL}, Observer: faults.ObserveEvent})
	defer lightClient.Close()

	_, err := audit.Run(context.Background(), lightClient, audit.Options{})
	if failure, isFailure := errors.AsType[*audit.Failure](err); isFailure {
		fmt.Println("round", failure.Round, "failed; the source served invalid data:", faults.ListFaults()[0].IsInvalid)
	}
	// Output: round 2 failed; the source served invalid data: true
}

func ExampleExport() {
	directory, err := os.MkdirTemp("", "archive")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	network, server := startNetwork(nil)
	onlineClient := openClient(network, client.Options{Mirrors: []string{server.URL}})
	defer onlineClient.Close()
	_, exportErr := audit.Export(context.Background(), onlineClient, directory, audit.Options{FirstRound: 3})
	server.Close()

	offlineClient := openClient(network, client.Options{Mirrors: []string{directory}})
	defer offlineClient.Close()
	report, auditErr := audit.Run(context.Background(), offlineClient, audit.Options{IsArchive: true})
	fmt.Println(report.RoundCount, "round, error:", errors.Join(exportErr, auditErr))
	// Output: 1 round, error: <nil>
}
