package validator

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// A peer repeats one message as fast as it is read, up to a bound that ends the test if nothing limits it.
func TestInputOfAPeerIsLimited(t *testing.T) {
	const duration, maxSentSize = 5 * time.Second, 64 << 20
	emptyEntries := protocol.Block{Entries: make([]protocol.Entry, protocol.MaxArrayLength)}
	oldBlocks := slices.Repeat([][]byte{protocol.Encode(&protocol.CommittedBlock{Block: emptyEntries})}, 79)
	emptyEntries.Header.Height = 1
	for name, test := range map[string]struct {
		message  *engine.Message
		maxCount int64
	}{
		"old blocks":      {&engine.Message{Blocks: oldBlocks}, 16},
		"malformed block": {&engine.Message{Consensus: &consensus.Message{Block: &emptyEntries}}, 80},
		"small messages":  {&engine.Message{Heartbeat: &engine.Heartbeat{}}, 90_000},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 8)
				frame, hostile := protocol.AppendFrame(nil, protocol.Encode(test.message)), cluster.nodes[6]
				var sentCount atomic.Int64
				handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					for sentCount.Load() <= test.maxCount && sentCount.Load()*int64(len(frame)) < maxSentSize {
						if _, err := writer.Write(frame); err != nil {
							return
						}
						sentCount.Add(1)
					}
				})
				listener := hostile.openListener()
				testutil.RunUntilCleanup(t, func(ctx context.Context) error {
					return httpserver.Serve(ctx, cluster.stack, listener, httpserver.Options{Key: hostile.config.Key, Handler: handler})
				})
				cluster.startNodes(0)
				time.Sleep(duration)
				if count := sentCount.Load(); count == 0 || count > test.maxCount {
					t.Errorf("peer sent %d messages in %v, expected 1 to %d", count, duration, test.maxCount)
				}
			})
		})
	}
}
