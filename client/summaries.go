package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// summaryRange is a verified part of the chain of summaries. Each hash is that of the last of so many summaries.
type summaryRange struct {
	startCount, endCount uint64
	startHash, endHash   protocol.Hash
	// newest holds its last summaries, up to one page.
	newest []protocol.Summary
}

// extend moves the start of r back. summaries holds the last of those that this adds.
func (r *summaryRange) extend(startCount uint64, startHash protocol.Hash, summaries []protocol.Summary) {
	r.startCount, r.startHash = startCount, startHash
	if addedCount := min(len(summaries), httpapi.MaxSummariesPerRequest-len(r.newest)); addedCount > 0 {
		r.newest = slices.Concat(summaries[len(summaries)-addedCount:], r.newest)
	}
}

// visitSummaries passes the verified summaries from index start to the last one of state to visit,
// newest page first. knownSummaries replaces a request if it verifies. It skips the range in progress if
// the chain leads there, and leaves the range that it has verified. That range must not begin before start.
func (c *Client) visitSummaries(ctx context.Context, sources []source, state *protocol.State, start uint64,
	knownSummaries []protocol.Summary, progress *summaryRange, visit func(page []protocol.Summary),
) error {
	earlier, current := *progress, summaryRange{state.SummaryCount, state.SummaryCount, state.LastSummary, state.LastSummary, nil}
	for current.startCount > start {
		end, lastHash := current.startCount, current.startHash
		if end == earlier.endCount && lastHash == earlier.endHash {
			current.extend(earlier.startCount, earlier.startHash, earlier.newest)
			*progress = current
			continue
		}
		count := min(end-start, httpapi.MaxSummariesPerRequest)
		if end > earlier.endCount {
			count = min(count, end-earlier.endCount)
		}
		verify := func(page *[]protocol.Summary) error {
			return checkpoint.VerifySummaryChain(*page, int(count), lastHash)
		}
		page, err := &knownSummaries, verify(&knownSummaries)
		if err != nil && sources[0].depotIndex >= 0 && state.Task == protocol.DefaultTask {
			page, err = c.fetchSummaries(ctx, sources, end-count, end, lastHash)
		} else if err != nil {
			path := httpapi.FormatTaskPath(state.Task, httpapi.FormatSummariesPath(end-count, end))
			page, err = fetchValue(ctx, c, sources, path, int64(count+1)*httpapi.MaxSummarySize, verify)
		}
		if err != nil {
			return err
		}
		visit(*page)
		// Until the chain has passed the end of the earlier range, that one is worth more.
		if current.extend(end-count, (*page)[0].Previous, *page); current.startCount < earlier.endCount || earlier.endCount == 0 {
			*progress = current
		}
	}
	*progress = current
	return nil
}

// summaryStream receives a range of summaries from its end. Each is verified as it arrives, so a
// hostile source is left at its first wrong one, and the next source continues there.
type summaryStream struct {
	// The first missingCount summaries are not verified yet, and expectedHash is that of the last of them.
	summaries    []protocol.Summary
	missingCount atomic.Int64
	expectedHash protocol.Hash
	// onRefusal, unless nil, reports an overloaded source.
	onRefusal func(source)
}

// prependPlainSources spares the stores the handshakes of returning units. The hash chain authenticates every summary.
func (c *Client) prependPlainSources(sources []source) (extended []source) {
	for _, store := range c.listRoutes(sources, routePlain) {
		extended = append(extended, store.toPlain())
	}
	return append(extended, sources...)
}

// fetchSummaries returns the summaries with the indexes start to end-1, of which the last has lastHash. It uses TLS
// only after all of sources without it have failed or are late. Anyone on the path can refuse or delay those forever.
func (c *Client) fetchSummaries(ctx context.Context, sources []source, start, end uint64, lastHash protocol.Hash,
) (*[]protocol.Summary, error) {
	plainCount := slices.IndexFunc(sources, func(store source) bool { return !store.isPlainStore() })
	plainSources, sources := sources[:plainCount], sources[plainCount:]
	stream := &summaryStream{summaries: make([]protocol.Summary, end-start), expectedHash: lastHash}
	stream.missingCount.Store(int64(end - start))
	if plainCount == 0 || c.routes.isPaused(routePlain) {
		return &stream.summaries, c.streamSummaries(ctx, sources, start, stream)
	}
	plainContext, cancel := notify.WithActiveTimeout(ctx, maxPlainCatchUpDuration)
	defer cancel()
	err := c.streamPlainSummaries(plainContext, plainSources, start, stream)
	hasPlainWorked := err == nil
	if !hasPlainWorked && ctx.Err() == nil {
		if plainContext.Err() != nil { // Stores that are really overloaded answer without TLS first.
			ctx, sources = c.deferHandshakes(ctx, nil), slices.Concat(sources, plainSources)
		}
		err = c.streamSummaries(ctx, sources, start, stream)
	}
	if err == nil {
		c.routes.recordResult(routePlain, hasPlainWorked, c.getRoundPeriod())
	}
	return &stream.summaries, err
}

// streamPlainSummaries is streamSummaries that holds no connection during a pause after each refusal, and then asks the
// next store. A fleet that returns during a round would otherwise take the descriptors of all stores.
func (c *Client) streamPlainSummaries(ctx context.Context, sources []source, start uint64, stream *summaryStream,
) error {
	backoff := flow.Backoff{Min: c.getFailoverTimeout() / 4, Max: 2 * c.getFailoverTimeout()}
	defer func() { stream.onRefusal = nil }()
	for refusalCount := 0; ; refusalCount++ {
		passContext, endPass := context.WithCancelCause(ctx)
		stream.onRefusal = func(refusing source) { endPass(&refusalError{source: refusing}) }
		err := c.streamSummaries(passContext, sources, start, stream)
		refusal, isRefused := errors.AsType[*refusalError](context.Cause(passContext))
		endPass(nil)
		if err == nil || !isRefused || notify.WaitForDuration(ctx, backoff.DrawDelay(refusalCount)) != nil {
			return err
		}
		index := slices.Index(sources, refusal.source) + 1
		sources = slices.Concat(sources[index:], sources[:index])
	}
}

type refusalError struct{ source source }

func (*refusalError) Error() string { return "store is overloaded" }

// streamSummaries completes stream, whose first summary has the index start.
func (c *Client) streamSummaries(ctx context.Context, sources []source, start uint64, stream *summaryStream) error {
	end := start + uint64(len(stream.summaries))
	hedgeDelay := c.getDelayedRaceConfig().HedgeDelay
	if sources[0].isPlainStore() { // Nobody waits for these, and a whole fleet may ask at once.
		hedgeDelay = c.getHedgeDelay(routedSource{sources[0], routePlain})
	}
	race := flow.NewRace(c.GetCommittee(), flow.RaceConfig{HedgeDelay: hedgeDelay, TargetDuration: hedgeDelay})
	return c.trySources(ctx, sources, "GET "+httpapi.FormatSummariesPath(start, end), race,
		func(ctx context.Context, source source, limits *timeouts, attempt *hedge.Attempt) error {
			count := int(max(1, stream.missingCount.Load()))
			request := httpclient.Request{Path: httpapi.FormatSummariesPath(start, start+uint64(count)) + "?" + httpapi.QueryNewestFirst}
			if source.isPlainStore() { // An idle connection would hold a descriptor of the store.
				request.Header, request.ResponseTimeout = http.Header{"Connection": {"close"}}, flow.MaxAdmissionDelay
			}
			err := c.streamResponse(withMaxBodySize(ctx, int64(count)*httpapi.MaxSummarySize), source, limits, request, func(response *http.Response, body io.Reader) error {
				// A source becomes the active one only after minSummaryPrefixSize bytes, not after a header alone.
				buffered := bufio.NewReaderSize(body, minSummaryPrefixSize)
				if _, err := buffered.Peek(minSummaryPrefixSize); err != nil && !errors.Is(err, io.EOF) {
					return markInterrupted(err)
				} else if count-int(stream.missingCount.Load()) > maxRepeatedSummaries {
					return hedge.ErrNotNeeded
				} else if err := attempt.Activate(getExpectedSize(response, int64(count)*httpapi.MaxSummarySize, false)); err != nil {
					return err
				}
				return stream.readArray(io.TeeReader(buffered, attempt), count)
			})
			if stream.onRefusal != nil && getResponseCode(err) == protocol.CodeOverloaded {
				stream.onRefusal(source)
			}
			return err
		})
}

// readArray verifies the array of count summaries in body, and skips those that it has already.
func (s *summaryStream) readArray(body io.Reader, count int) error {
	nulls := protocol.Encode(make([]any, count)) // Each takes one byte.
	expectedHeader, header := nulls[:len(nulls)-count], make([]byte, len(nulls)-count)
	if _, err := io.ReadFull(body, header); err != nil {
		return markInterrupted(err)
	} else if !bytes.Equal(header, expectedHeader) {
		return markInvalid(protocol.Errorf(protocol.CodeInvalidProof, "response is not an array of %d summaries", count))
	}
	limited := &io.LimitedReader{R: body}
	decoder := cbor.NewDecoder(limited)
	for index := count - 1; index >= 0; index-- {
		var encoded cbor.RawMessage
		limited.N = httpapi.MaxSummarySize
		if err := decoder.Decode(&encoded); err != nil && limited.N == 0 {
			return markInvalid(fmt.Errorf("summary is malformed or exceeds %d bytes: %w", httpapi.MaxSummarySize, err))
		} else if err != nil {
			return markInterrupted(err)
		} else if int64(index) >= s.missingCount.Load() {
			continue
		}
		summary, err := protocol.Decode[protocol.Summary](encoded)
		if err == nil {
			err = protocol.CheckHash("summary", protocol.HashBytes(encoded), s.expectedHash)
		}
		if err != nil {
			return markInvalid(err)
		}
		s.summaries[index], s.expectedHash = *summary, summary.Previous
		s.missingCount.Store(int64(index))
	}
	return nil
}
