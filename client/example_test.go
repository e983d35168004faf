package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/protocol"
)

// exampleScope stands in for a test, so that an example can run mock stores.
type exampleScope struct{ cleanups []func() }

func (s *exampleScope) Cleanup(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }

func (s *exampleScope) runCleanups() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

// startExampleNetwork returns a network in round 3 and the key of a sampled unit. A real program
// passes the genesis file to protocol.ParseNetwork.
func startExampleNetwork() (network *protocol.Network, unitKey *protocol.PrivateKey, stop func()) {
	var scope exampleScope
	stores := mockstore.Start(&scope, mockstore.Options{})
	stores.FinishRounds(2)
	return stores.Network, stores.UnitKeys[0], scope.runCleanups
}

// A reader verifies the head and downloads the model of a round.
func Example() {
	network, _, stop := startExampleNetwork()
	defer stop()
	ctx := context.Background()

	// With Options.StateDirectory, the checkpoint survives restarts.
	lightClient, err := client.Open(network, client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer lightClient.Close()
	result, err := lightClient.Sync(ctx)
	if err != nil {
		log.Panic(err)
	}
	summary := result.View.LastSummary
	model, err := lightClient.GetModel(ctx, client.ModelFile{Hash: summary.Model.Model, Round: summary.Round, Config: summary.Config})
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%d depots agree; the model of round %d has %d bytes\n", result.ComparedCount, summary.Round, len(model))

	_, err = lightClient.GetSummary(ctx, 100)
	fmt.Println("round 100 is unavailable:", errors.Is(err, client.ErrUnavailable))
	// Output:
	// 3 depots agree; the model of round 2 has 1272 bytes
	// round 100 is unavailable: true
}

// A unit waits for a round, submits an update and verifies its receipt offline.
func ExampleClient_Submit() {
	network, unitKey, stop := startExampleNetwork()
	defer stop()
	ctx := context.Background()

	lightClient, err := client.Open(network, client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer lightClient.Close()
	result, err := lightClient.WaitForRound(ctx, 2)
	if err != nil {
		log.Panic(err)
	}
	round := result.View.GetRound()
	fmt.Printf("sampled in round %d: %t\n", round.Number, round.IsSampled(unitKey.GetPublicKey()))

	config, err := lightClient.GetConfig(ctx, result.View.GetState().Config)
	if err != nil {
		log.Panic(err)
	}
	// A blob is chunks of a little-endian uint16 multiplier and 256 int8 values.
	blob := make([]byte, config.Schema.GetBlobSize())
	blob[0], blob[2] = 1, 100
	receipt, err := lightClient.Submit(ctx, unitKey, client.NewUpdate(network.ID, unitKey, round, blob, 0.25))
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("saved at height %d; verification error: %v\n", receipt.Header.Height, client.VerifyReceipt(network, receipt))
	// Output:
	// sampled in round 3: true
	// saved at height 4; verification error: <nil>
}
