package byzantine

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// floodConnections holds silent connections and unread model downloads until ctx ends.
func (a *attacker) floodConnections(ctx context.Context, view *client.View, depotIndex int) {
	for index := 0; index < floodConnectionCount && ctx.Err() == nil; index++ {
		if held, err := a.openIdleConnection(ctx, view, depotIndex, index%floodDownloadDivisor == 0); err == nil {
			a.Activations.record(ConnectionFlood)
			context.AfterFunc(ctx, func() { _ = held.Close() }) // Nothing was sent that could be lost.
		}
	}
	<-ctx.Done()
}

func (a *attacker) openIdleConnection(ctx context.Context, view *client.View, depotIndex int, isDownload bool) (io.Closer, error) {
	if !isDownload {
		return a.Stack.Dial(ctx, "tcp", view.Roster[depotIndex].Endpoints.Stores[0].Address)
	}
	response, err := a.http.Send(ctx, a.getTarget(depotIndex), httpclient.Request{Path: httpapi.FormatModelPath(view.GetTrainingFile().Hash)})
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// floodRequests repeats expensive, invalid and authenticated requests until ctx ends.
func (a *attacker) floodRequests(ctx context.Context, view *client.View, depotIndex int, key *protocol.PrivateKey) {
	round, size := view.GetRound(), view.GetHeight()+1
	envelope := client.NewUpdate(a.Network.ID, key, round, nil, 0).Envelope
	paths := []string{
		httpapi.PathHead,
		httpapi.PathStatus,
		httpapi.FormatBlocksPath(size-1, size),
		httpapi.FormatConsistencyPath(1, size),
		httpapi.FormatObjectPath(view.GetState().Roster),
		httpapi.FormatBlobPath(round.Number-1, key.GetPublicKey()),
		fmt.Sprintf("%s?%s=%d", httpapi.FormatReceiptPath(round.Number-1, key.GetPublicKey()), httpapi.QueryKnownSize, uint64(math.MaxInt64)),
	}
	var workers sync.WaitGroup
	for range floodWorkerCount {
		workers.Go(func() {
			for index := 0; notify.WaitForDuration(ctx, floodRequestInterval) == nil; index++ {
				request := httpclient.Request{Path: paths[index/2%len(paths)]}
				if index%2 == 0 {
					request = a.buildUpload(depotIndex, key, envelope, nil)
				}
				if a.sendRequest(ctx, depotIndex, request) {
					a.Activations.record(RequestFlood)
				}
			}
		})
	}
	workers.Wait()
}

// floodPrefetches repeats the prefetch of a whole copy from the opening until ctx ends.
func (a *attacker) floodPrefetches(ctx context.Context, view *client.View, depotIndex int, key *protocol.PrivateKey) {
	target := a.getTarget(depotIndex)
	authorization := protocol.AuthorizeDownload(a.Network.ID, key, view.GetRound().Number+1, target.Key)
	for notify.WaitForDuration(ctx, floodRequestInterval) == nil {
		response, err := a.http.Send(ctx, target, httpclient.Request{
			Path:   httpapi.FormatModelPath(view.GetTrainingFile().Hash),
			Header: http.Header{httpapi.HeaderSampledUnit: {httpapi.FormatHeaderValue(authorization)}},
		})
		if err == nil {
			a.Activations.record(PrefetchFlood)
			_, _ = io.Copy(io.Discard, response.Body) // The next request follows in any case.
			_ = response.Body.Close()
		}
	}
}
