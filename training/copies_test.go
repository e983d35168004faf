package training_test

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

func TestCachePrefetchesOnlyForAnOldCopyAndKeepsTheResult(t *testing.T) {
	model := mockstore.NewModel(2_000_000)
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: model}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{UnitKey: network.UnitKeys[0], DialContext: network.DialContext}
		lightClient := testutil.RequireValue(client.Open(network.Network, options))
		defer lightClient.Close()
		cache := &training.CopyCache{Task: lightClient.SelectTask(protocol.DefaultTask)}
		config := &network.Network.Genesis.Config
		countRequests := func(download func()) uint64 {
			testutil.RequireValue(lightClient.Sync(t.Context()))
			startCount := lightClient.GetTraffic().RequestCount
			download()
			return lightClient.GetTraffic().RequestCount - startCount
		}
		prefetchCopy := func() { testutil.RequireNoError(t, cache.Prefetch(t.Context())) }
		getCopy := func(file client.ModelFile) { testutil.RequireValue(cache.GetCopy(t.Context(), file, &config.Schema)) }

		testutil.RequireEqual(t, "requests without a copy", countRequests(prefetchCopy), 1)
		changed := model.Clone()
		changed.Tensors[0].Floats[0] = 1
		network.ReplaceModel(changed, config.Parameters.TrainerConfig)
		testutil.RequireEqual(t, "requests with a recent copy of a replaced model", countRequests(prefetchCopy), 1)
		firstFile := lightClient.GetView().GetQuantizedFile()
		network.RollBackModel(0, network.Network.Genesis.Model)
		network.FinishRounds(12)
		testutil.RequireEqual(t, "requests at an age of 14 rounds", countRequests(prefetchCopy), 0)
		network.FinishRounds(1)
		testutil.RequireEqual(t, "requests at an age of 15 rounds", countRequests(prefetchCopy), 1)
		getCopy(firstFile)
		getTrainingCopy := func() { getCopy(lightClient.GetView().GetTrainingFile()) }
		testutil.RequireEqual(t, "requests for the prefetched copy after another", countRequests(getTrainingCopy), 0)
	})
}

func TestLargeSampleOrModelHasNoRecentCopy(t *testing.T) {
	testutil.RequireEqual(t, "large sample", training.IsRecentCopy(2, 2_000_000, 30_000), false)
	testutil.RequireEqual(t, "large model", training.IsRecentCopy(2, 47_700_000, 10), false)
}
