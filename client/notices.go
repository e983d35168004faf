package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// sendNoticeRequest gives request a new nonce, sends it without TLS, and returns the unverified response.
func (c *Client) sendNoticeRequest(ctx context.Context, asked routedSource, request *notice.Request) ([]byte, error) {
	_, _ = rand.Read(request.Nonce[:]) // It never returns an error.
	// A timeout would lead to a costlier route, and a store that was paused answers all that has arrived meanwhile.
	limits := &timeouts{stall: idleConnectionTimeout}
	if asked.route == routeDatagram {
		return c.exchangeDatagrams(ctx, asked.source, request, limits.stall)
	}
	header := http.Header{httpapi.HeaderNoticeRequest: {httpapi.FormatHeaderValue(request)}, "Connection": {"close"}}
	return c.requestBody(ctx, asked.toPlain(), limits, httpclient.Request{Path: httpapi.PathNotice, Header: header},
		httpapi.MaxProofSize)
}

// exchangeDatagrams sends request. A lost datagram costs one hedge delay, after which another depot is asked. On a
// proven route it is also repeated after each failover timeout, because a store drops what overflows its queue.
func (c *Client) exchangeDatagrams(ctx context.Context, store source, request *notice.Request, timeout time.Duration,
) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer notify.StartActiveTimer(timeout, func() { cancel(transport.ErrStalled) }).Stop()
	socket, err := c.openDatagramSocket(ctx, store)
	if err != nil {
		return nil, err
	}
	var response []byte
	for err = os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		resendDelay := 2 * timeout
		if c.routes.areDatagramsProven() {
			resendDelay = c.getFailoverTimeout()
		}
		if err = socket.sendRequest(request, resendDelay); err == nil {
			response, err = socket.receiveResponse(request.Nonce)
		}
	}
	if err != nil && ctx.Err() != nil {
		if !isTimeout(context.Cause(ctx)) { // The response may be on its way.
			c.traffic.abandonedBytes.Add(uint64(len(socket.buffer)))
		}
		return nil, fmt.Errorf("no datagram from %s: %w", store.target.URL, context.Cause(ctx))
	}
	return response, err
}

// fetchAttestation returns the log that the store key of asked attests now.
func (c *Client) fetchAttestation(ctx context.Context, asked routedSource) (log protocol.Checkpoint, _ error) {
	request := &notice.Request{Kind: notice.KindAttestation}
	response, err := c.sendNoticeRequest(ctx, asked, request)
	if err != nil {
		return log, err
	}
	return notice.VerifyAttestation(c.network.ID, asked.target.Key, request.Nonce, response)
}

// fetchNotice returns the validly signed head of asked. Its prefixes hold its roots at the size of the checkpoint of
// base and at otherSizes, as far as those are smaller. They may differ from the roots that the client knows.
func (c *Client) fetchNotice(ctx context.Context, asked routedSource, base *View, otherSizes ...uint64,
) (*signedHead, error) {
	dictionary := notice.NewDictionary(&base.Head.Last)
	query := notice.Query{
		BaseSize: base.Head.Checkpoint.Checkpoint.Size, BaseDigest: dictionary.ComputeDigest(),
		KnownSizes: append([]uint64{base.Checkpoint.Checkpoint.Size}, otherSizes...),
	}
	compressed, err := c.fetchParts(ctx, asked, &notice.Request{Kind: notice.KindNotice, Query: query})
	if err != nil {
		return nil, err
	}
	received, err := notice.Decompress(compressed, dictionary)
	if err != nil {
		return nil, err
	}
	// The transitions of an unknown epoch come from the store that claims it, over TLS.
	extension := httpapi.HeadExtension{Summaries: received.Summaries}
	head, err := c.verifyHead(ctx, asked.source, c.newTimeouts(), &received.Head, extension)
	if err != nil {
		return nil, err
	}
	head.isAnonymous = true
	for _, prefix := range received.Prefixes {
		if err := checkpoint.VerifyConsistency(prefix.Proof, prefix.Log, head.getLog()); err != nil {
			return nil, err
		}
		head.prefixes = append(head.prefixes, prefix.Log)
	}
	for _, size := range query.KnownSizes {
		hasSize := func(prefix protocol.Checkpoint) bool { return prefix.Size == size }
		if size < head.getSize() && !slices.ContainsFunc(head.prefixes, hasSize) {
			return nil, fmt.Errorf("notice of size %d has no proof for size %d", head.getSize(), size)
		}
	}
	return head, nil
}

// fetchParts returns the compressed notice. The store starts again at offset 0 if it has forgotten the first parts.
func (c *Client) fetchParts(ctx context.Context, asked routedSource, request *notice.Request) ([]byte, error) {
	var compressed []byte
	for range maxNoticeParts {
		response, err := c.sendNoticeRequest(ctx, asked, request)
		if err != nil {
			return nil, err
		}
		part, err := protocol.Decode[notice.Part](response)
		if err != nil {
			return nil, err
		}
		if part.Offset != 0 && part.Offset != request.Offset {
			return nil, fmt.Errorf("part of a notice has offset %d, expected 0 or %d", part.Offset, request.Offset)
		}
		if compressed = append(compressed[:part.Offset], part.Data...); len(compressed) >= int(part.TotalSize) {
			return compressed, nil
		}
		request.HeadSize, request.Offset = part.HeadSize, uint16(len(compressed))
	}
	return nil, errNoticeTooLarge
}

// errNoticeTooLarge leads to the next route, which has no such limit.
var errNoticeTooLarge = errors.New("notice exceeds the limit of datagrams")
