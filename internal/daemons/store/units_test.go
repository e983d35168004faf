package store_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The tests of this file run the real client against real stores.

// cellularUplink is shared by the connections of one unit. It holds an element during a write.
type cellularUplink struct {
	bytesPerSecond int
	isBusy         chan struct{}
}

func (l cellularUplink) computeDuration(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(l.bytesPerSecond)
}

type cellularConnection struct {
	net.Conn
	uplink cellularUplink
}

func (c cellularConnection) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, 8<<10) {
		c.uplink.isBusy <- struct{}{}
		time.Sleep(c.uplink.computeDuration(len(part)))
		<-c.uplink.isBusy
		size, err := c.Conn.Write(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func newCellularCluster(t *testing.T, storesPerDepot int) *testCluster {
	return newTestCluster(t, teststores.Options{StoresPerDepot: storesPerDepot, ChangeConfig: func(config *protocol.Config) {
		config.Schema.Tensors[0].Shape, config.Parameters.RoundPeriod = []uint32{500_000}, protocol.NewMilliseconds(300*time.Second)
	}})
}

// runCellularUnits lets units with uplinks of 0.5 to 4 Mbit/s submit, each preferring depots 1 and 2. It
// commits a block and calls injectFault every 100 ms, and requires that all updates are saved with
// their replicas. It returns the longest time that a unit took beyond that of sending its blob once.
func (c *testCluster) runCellularUnits(injectFault func()) (maxDelay time.Duration) {
	const unitCount = 8
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	updates, delays := map[protocol.PublicKey]*testUpdate{}, make(chan time.Duration, unitCount)
	for index := range unitCount {
		submitted, uplink := c.newUpdate(index, 0), cellularUplink{(index + 1) * 500_000 / 8, make(chan struct{}, 1)}
		updates[submitted.unitKey.GetPublicKey()] = submitted
		unit := testutil.RequireValue(client.Open(c.Ledger.Network, client.Options{
			PreferredDepots: []int{1, 2, (3 + index) % testcommittee.DepotCount},
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := c.Stack.Dial(ctx, network, address)
				return cellularConnection{connection, uplink}, err
			},
		}))
		testutil.RequireValue(unit.Sync(ctx))
		go func() {
			startTime := time.Now()
			_, err := unit.Submit(ctx, submitted.unitKey, &client.Update{Envelope: submitted.envelope, Blob: bytes.NewReader(submitted.blob), Size: int64(len(submitted.blob))})
			delay := time.Since(startTime) - uplink.computeDuration(len(submitted.blob))
			if err := errors.Join(err, unit.Close()); err != nil {
				c.t.Errorf("unit %d: %v", index, err)
			}
			delays <- delay
		}()
	}
	holderSets := map[*testUpdate]protocol.DepotSet{}
	for len(delays) < unitCount {
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		for _, entry := range c.ListSubmissions(0) {
			if submitted := updates[entry.Update.Envelope.Envelope.Unit]; holderSets[submitted] == 0 {
				testutil.RequireNoError(c.t, entry.Update.VerifySignatures(c.Ledger.Network.ID, c.Chain.GetSnapshot().StoreKeys))
				holderSets[submitted] = entry.Update.Attestations.Signers
				c.CommitEntries(entry)
			}
		}
		injectFault()
	}
	for submitted, holders := range holderSets {
		c.requireReplicas(submitted, holders)
	}
	for range unitCount {
		maxDelay = max(maxDelay, <-delays)
	}
	time.Sleep(time.Second) // The last writes of the uplinks end.
	return maxDelay
}

// hostileEntries replaces the handling of uploads.
var hostileEntries = map[string]func(writer http.ResponseWriter, request *http.Request, honest http.Handler){
	"never admit": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
	},
	"admit and discard": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
		_, _ = io.Copy(io.Discard, request.Body)
	},
	"claim the blob": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{SegmentCount: 1000})
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusNoContent)
	},
	"stall late": func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		body := request.Body
		request.Body = io.NopCloser(io.MultiReader(io.LimitReader(body, 400_000), discardingReader{body}))
		honest.ServeHTTP(writer, request)
	},
}

// discardingReader returns none of the bytes that it reads.
type discardingReader struct{ io.Reader }

func (r discardingReader) Read([]byte) (int, error) {
	_, err := io.Copy(io.Discard, r.Reader)
	return 0, cmp.Or(err, io.EOF)
}

func TestHostileDepotsDelayCellularUnitsByAtMostFiveSeconds(t *testing.T) {
	t.Parallel()
	const maxDeadDelay, maxExtraDelay = 2 * time.Second, 5 * time.Second
	var deadDelay time.Duration
	synctest.Test(t, func(t *testing.T) {
		deadDelay = newCellularCluster(t, 1).startDepots(testcommittee.AllDepots &^ 0b110).runCellularUnits(func() {})
	})
	if deadDelay > maxDeadDelay {
		t.Fatalf("two dead depots delay a unit by %s, expected at most %s", deadDelay, maxDeadDelay)
	}
	for name, serveUpload := range hostileEntries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCellularCluster(t, 1)
				for _, node := range c.ListNodes(0b110) {
					node.WrapHandler = func(honest http.Handler) http.Handler {
						return neverAttest.wrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
							if strings.HasPrefix(request.URL.Path, "/v1/uploads/") {
								serveUpload(writer, request, honest)
							} else {
								honest.ServeHTTP(writer, request)
							}
						}))
					}
				}
				c.startDepots(testcommittee.AllDepots)
				delay := c.runCellularUnits(func() {})
				if delay > deadDelay+maxExtraDelay {
					t.Errorf("hostile depots delay a unit by %s, and dead ones by %s", delay, deadDelay)
				}
			})
		})
	}
}

func TestPowerLossesDuringUploadsLoseNoReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCellularCluster(t, 1+int(seed%2)).startDepots(testcommittee.AllDepots)
				random, endTime := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(10*time.Second)
				c.runCellularUnits(func() {
					if node := c.Nodes[random.IntN(len(c.Nodes))]; time.Now().Before(endTime) && random.IntN(4) == 0 {
						synctest.Wait()
						node.Crash()
						node.Start()
					}
				})
			})
		})
	}
}
