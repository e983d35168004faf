package ledgersync

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveBlocks answers after delay with at most maxCount of the requested blocks.
func serveBlocks(blocks []*protocol.CommittedBlock, delay time.Duration, maxCount int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var start, end int
		if _, err := fmt.Sscanf(request.URL.Path, "/v1/blocks/%d/%d", &start, &end); err != nil || notify.WaitForDuration(request.Context(), delay) != nil {
			return
		}
		for _, block := range blocks[start:min(end, start+maxCount)] {
			_, _ = writer.Write(protocol.AppendFrame(nil, protocol.Encode(block)))
		}
	}
}

func TestPrefetcherOverlapsRequestsBesideTwoHostileSources(t *testing.T) {
	const rangeSize, rangeCount, roundTrip = httpapi.MaxBlocksPerRequest, maxPrefetchedRanges + 2, 100 * time.Millisecond
	fixture := testchain.NewFixture(testchain.Options{})
	ledger, fork := testchain.NewLedger(fixture), testchain.NewLedger(fixture)
	fork.Append(testchain.StartTime + 1)
	entries := fork.CertifyUpdates(1)
	withFalseEntries := []*protocol.CommittedBlock{nil}
	for range rangeCount*rangeSize - 1 {
		fork.AppendNext()
		height := ledger.AppendNext().Block.Header.Height
		block := *ledger.Blocks[height]
		block.Block.Entries = entries
		withFalseEntries = append(withFalseEntries, &block)
	}
	honest := serveBlocks(ledger.Blocks, roundTrip, rangeSize)
	for name, test := range map[string]struct {
		hostile     http.HandlerFunc
		maxDuration time.Duration
	}{
		"none":           {honest, 2 * roundTrip},
		"no response":    {serveBlocks(nil, time.Hour, 0), 4*requestTimeout + 2*roundTrip},
		"single blocks":  {serveBlocks(ledger.Blocks, roundTrip/2, 1), 2 * rangeCount * roundTrip},
		"false entries":  {serveBlocks(withFalseEntries, roundTrip/2, rangeSize), 4 * roundTrip},
		"certified fork": {serveBlocks(fork.Blocks, roundTrip/2, rangeSize), 3 * rangeCount * roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := testutil.RequireValue(ledgerdb.Open(vfs.Default, t.TempDir(), fixture.Network, nil))
			defer db.Close()
			synctest.Test(t, func(t *testing.T) {
				var network memnet.Network
				options := &Options{Network: fixture.Network, DB: db, Stack: transport.Stack{Dial: network.OpenConnection}}
				for _, handler := range []http.Handler{test.hostile, test.hostile, honest} {
					options.Mirrors = append(options.Mirrors, transport.Target{URL: network.StartHTTPServer(t, handler)})
				}
				reader := &prefetcher{sources: newSources(options), nextHeight: 1, end: uint64(len(ledger.Blocks))}
				defer reader.sources.client.Close()
				defer reader.downloads.Wait()
				ctx, cancel := context.WithTimeout(t.Context(), test.maxDuration+time.Nanosecond)
				defer cancel()
				for height := uint64(1); height < reader.end; {
					testutil.RequireNoError(t, reader.readBlocks(ctx, height, func(blocks []*protocol.CommittedBlock) error {
						if protocol.HashValue(blocks) != protocol.HashValue(ledger.Blocks[height:][:len(blocks)]) {
							return errors.New("blocks do not continue the chain")
						}
						height += uint64(len(blocks))
						return nil
					}))
				}
			})
		})
	}
}
