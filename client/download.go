package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// download is the resumable transfer of one content-addressed file.
type download struct {
	client       *Client
	path         string
	expectedHash protocol.Hash
	maxSize      int64
	// destination is nil if the content is only verified.
	destination io.WriterAt
	// urgentRound, unless zero, is the round in which the unit trains from the file.
	urgentRound uint64
	// prefetchRound, unless zero, is the next round, in which the unit patches the file. onRefusal then reports an
	// overloaded source, and whether another has sent bytes since its request.
	prefetchRound uint64
	onRefusal     func(refusing source, hasOtherProgress bool)
	// hasPriority is set for a file that stores serve promptly during a round.
	hasPriority bool
	// hasSegments selects frames, which are verified one by one. Otherwise only the whole file is.
	hasSegments bool
	// base, unless nil, lets a source send the frames as patches. prefix replaces it for the first segments.
	base   PatchBase
	prefix patchPrefix

	// position counts the segments or bytes received, and receivedSize the bytes of the responses. The
	// other fields belong to the active attempt.
	position     atomic.Int64
	receivedSize byteCounter
	chain        protocol.SegmentChain
	// hasher holds the bytes that contributors sent.
	hasher       hash.Hash
	contributors []source
	// isSingleSource is set after content from several sources was corrupt. From then on, each
	// attempt starts at the first byte, so that corruption is attributable.
	isSingleSource atomic.Bool
	// lastSource completed the download, which has size bytes.
	lastSource source
	size       int64

	// pieceOffset, unless nil, makes the content the maxSize bytes at that offset of the file at path.
	pieceOffset *int64
}

// run downloads from sources. isExpired tells whether a state shows the content as expired; the
// claim of a source is not enough.
func (d *download) run(ctx context.Context, sources []source, isExpired func(*protocol.State) bool) error {
	c, config := d.client, d.client.getDelayedRaceConfig()
	config.LimitTargetDuration(d.maxSize)
	if d.hasher == nil {
		d.hasher = sha256.New()
	}
	if d.hasPriority {
		config = c.getRaceConfig(c.downlinkRates.Load())
		config.IsResumableDownload = true
	} else if d.prefetchRound > 0 {
		config = c.getPrefetchRaceConfig()
	}
	if view := c.GetView(); d.urgentRound > 0 && view != nil {
		ctx = c.attachTokens(ctx, view.GetNetworkRound().Seed)
	}
	race := flow.NewRace(c.GetCommittee(), config)
	var isExpiryClaimed atomic.Bool
	err := c.trySources(ctx, sources, "GET "+d.path, race, func(ctx context.Context, source source, limits *timeouts, attempt *hedge.Attempt) error {
		if d.urgentRound > 0 {
			if err := c.waitForRoom(ctx, source); err != nil {
				return err
			}
		}
		receivedSize := d.receivedSize.Load()
		err := d.resumeFrom(ctx, source, limits, attempt)
		if errors.Is(err, errMixedContent) {
			err = d.resumeFrom(ctx, source, limits, attempt)
		}
		if d.prefetchRound > 0 && getResponseCode(err) == protocol.CodeOverloaded {
			d.onRefusal(source, d.receivedSize.Load() > receivedSize)
		}
		isExpiryClaimed.CompareAndSwap(false, getResponseCode(err) == protocol.CodeExpired)
		return err
	})
	if err == nil && d.hasPriority && d.receivedSize.Load() >= minMeasuredSize {
		c.downlinkRates.Store(new(race.GetLinkRates()))
	}
	if err == nil && d.urgentRound > 0 {
		c.downloadSource.Store(new(d.lastSource))
	}
	return c.convertExpiry(ctx, d.path, err, isExpiryClaimed.Load(), isExpired)
}

// resumeFrom completes the file from the current source, once that is active.
func (d *download) resumeFrom(ctx context.Context, current source, limits *timeouts, attempt *hedge.Attempt) error {
	position, receivedSize, askTime := d.position.Load(), d.receivedSize.Load(), time.Now()
	if d.isSingleSource.Load() {
		position = 0
	}
	request := d.client.newDownloadRequest(d.path, max(d.urgentRound, d.prefetchRound), current)
	if d.prefetchRound > 0 { // A whole sample would otherwise hold idle connections.
		request.Header.Set("Connection", "close")
	}
	positionSize, receive := int64(1), d.receiveBytes
	if d.hasSegments {
		positionSize, receive = protocol.MaxSegmentFrameSize, d.receiveSegments
		request.Path += fmt.Sprintf("?%s=%d", httpapi.QuerySegment, position)
		if base := d.selectBase(position); base != nil {
			request.Path += fmt.Sprintf("&%s=%s", httpapi.QueryBase, base.GetHash())
		}
		if position < d.prefix.segmentCount {
			request.Path += fmt.Sprintf("&%s=%d", httpapi.QuerySegmentCount, d.prefix.segmentCount-position)
		}
	} else if position > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", position))
	}
	if offset := d.pieceOffset; offset != nil {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", *offset+position, *offset+d.maxSize-1))
	}
	err := d.streamFrom(ctx, current, limits, request, int(position), func(response *http.Response, body io.Reader) error {
		if d.pieceOffset != nil && response.StatusCode != http.StatusPartialContent && response.ContentLength != d.maxSize {
			return errRangeIgnored
		}
		// What other sources have delivered since the request arrives a second time.
		isPrompt := time.Since(askTime) < d.client.getRaceConfig().HedgeDelay
		if !isPrompt && !d.isSingleSource.Load() && d.receivedSize.Load()-receivedSize > flow.MaxRepeatedDownloadSize {
			return errOutdatedResponse
		}
		isSizeKnown := d.hasSegments && !d.isPatch(response, position)
		expectedSize := getExpectedSize(response, d.maxSize-position*positionSize, isSizeKnown)
		// Beside a timely source, this one becomes active with its first segment, which is already in flight.
		// A source that keeps up cancels the request before that.
		var prefix bytes.Buffer
		if d.hasPriority && attempt.GetTakeoverDelay() > 0 {
			if _, err := prefix.ReadFrom(io.LimitReader(body, int64(min(expectedSize, protocol.SegmentSize)))); err != nil {
				return markInterrupted(err)
			}
		}
		if err := attempt.Activate(expectedSize); err != nil {
			return err
		}
		d.lastSource = current
		return receive(response, io.TeeReader(io.MultiReader(&prefix, io.TeeReader(body, attempt)), &d.receivedSize), position)
	})
	if errors.Is(err, errOutdatedResponse) || errors.Is(err, errEndOfPrefix) {
		return d.resumeFrom(ctx, current, limits, attempt)
	}
	if refusal, isRefusal := errors.AsType[*httpclient.ResponseError](err); isRefusal && position > 0 &&
		refusal.Status == http.StatusRequestedRangeNotSatisfiable && !d.hasSegments {
		d.isSingleSource.Store(true) // Another source may have sent too many bytes.
		return errMixedContent
	}
	return err
}

var (
	errOutdatedResponse = errors.New("response starts far before the position of the download")
	errRangeIgnored     = errors.New("source ignores the Range header, which a frozen base needs")
	errEndOfPrefix      = errors.New("the remaining segments have another base")
)

// newDownloadRequest returns a GET of path from store. With urgentRound, it claims the priority of
// a unit that is sampled in that round, and so waits in the queue instead of being refused.
func (c *Client) newDownloadRequest(path string, urgentRound uint64, store source) httpclient.Request {
	request := httpclient.Request{Path: path, Header: http.Header{}}
	if urgentRound > 0 && c.unitKey != nil && store.depotIndex >= 0 {
		c.signAsSampledUnit(request.Header, urgentRound, store)
		request.ResponseTimeout, request.StallTimeout = httpapi.MaxLongPollDuration, slowBodyFactor*c.getFailoverTimeout()
	} else if c.unitKey == nil && store.depotIndex < 0 { // A busy store pauses a large body for smaller ones, and may be the only source.
		request.StallTimeout = slowBodyFactor * c.getFailoverTimeout()
	}
	return request
}

func (c *Client) signAsSampledUnit(header http.Header, round uint64, store source) {
	header.Set(httpapi.HeaderSampledUnit, httpapi.FormatHeaderValue(protocol.AuthorizeDownload(c.network.ID, c.unitKey, round, store.target.Key)))
}

// selectBase returns the base of the segment with segmentIndex, or nil.
func (d *download) selectBase(segmentIndex int64) PatchBase {
	if segmentIndex < d.prefix.segmentCount {
		return d.prefix.base
	}
	return d.base
}

func (d *download) isPatch(response *http.Response, firstIndex int64) bool {
	return d.selectBase(firstIndex) != nil && response.Header.Get(httpapi.HeaderPatchBase) != ""
}

// receiveSegments verifies and stores the frames in body, which start at firstIndex.
func (d *download) receiveSegments(response *http.Response, body io.Reader, firstIndex int64) error {
	size, err := strconv.ParseInt(response.Header.Get(httpapi.HeaderContentSize), 10, 64)
	isPatch, isPrefix := d.isPatch(response, firstIndex), firstIndex < d.prefix.segmentCount
	hasLength := !isPatch && !isPrefix && response.ContentLength >= 0 // A cache sends more than the prefix.
	if isKnown := d.position.Load() > 0; err != nil || size < 1 || size > d.maxSize || isKnown && size != d.size ||
		hasLength && response.ContentLength != int64(protocol.SumFrameSizes(int(size), int(firstIndex))) {
		return markInvalid(protocol.Errorf(protocol.CodeSizeMismatch, "header %s is %.32q, which does not match the file or the body",
			httpapi.HeaderContentSize, response.Header.Get(httpapi.HeaderContentSize)))
	} else if !isKnown {
		d.size, d.chain = size, protocol.NewSegmentChain(d.expectedHash, int(size))
	}
	buffer := make([]byte, min(size, protocol.SegmentSize)+sha256.Size)
	records := limitToContentLength(body, response)
	for segmentIndex := int(firstIndex); !d.chain.IsComplete(); segmentIndex++ {
		if isPrefix && int64(segmentIndex) == d.prefix.segmentCount {
			return errEndOfPrefix
		}
		frame := buffer[:protocol.GetFrameSize(int(size), segmentIndex)]
		if isPatch {
			err = d.readPatchedFrame(records, frame, segmentIndex)
		} else if _, err = io.ReadFull(body, frame); err != nil {
			err = markInterrupted(err)
		}
		if err != nil {
			return err
		} else if segmentIndex < d.chain.CountVerified() {
			continue
		}
		segment, offset, err := d.chain.AddFrame(frame)
		if err != nil {
			return markInvalid(err)
		}
		if err := d.storeData(segment, int64(offset)); err != nil {
			return err
		}
		if !d.chain.IsComplete() {
			d.position.Add(1)
		}
	}
	return nil
}

func (d *download) storeData(data []byte, offset int64) error {
	if d.destination == nil {
		return nil
	}
	if _, err := d.destination.WriteAt(data, offset); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

var errMixedContent = markInterrupted(errors.New("content from several sources is corrupt"))

// receiveBytes stores body, which starts at offset, and verifies the whole file.
func (d *download) receiveBytes(response *http.Response, body io.Reader, offset int64) error {
	if response.StatusCode != http.StatusPartialContent {
		offset = 0
		d.restart()
	}
	if offset > d.position.Load() {
		return hedge.ErrNotNeeded
	}
	if _, err := io.CopyN(io.Discard, body, d.position.Load()-offset); err != nil {
		return markInterrupted(err)
	}
	if !slices.Contains(d.contributors, d.lastSource) {
		d.contributors = append(d.contributors, d.lastSource)
	}
	_, err := io.Copy(d, body)
	d.size = d.position.Load()
	if err == nil {
		name := fmt.Sprintf("content of %d bytes", d.size) // A hash cannot tell a truncated file from a damaged one.
		err = markInvalid(protocol.CheckHash(name, protocol.Hash(d.hasher.Sum(nil)), d.expectedHash))
	} else if !errors.Is(err, ErrVerification) {
		return markInterrupted(err)
	}
	if err != nil && len(d.contributors) > 1 {
		d.isSingleSource.Store(true)
		err = errMixedContent
	}
	if err != nil {
		d.restart()
	}
	return err
}

func (d *download) restart() {
	d.hasher.Reset()
	d.position.Store(0)
	d.contributors = nil
}

// Write appends unverified data.
func (d *download) Write(data []byte) (int, error) {
	if d.position.Load()+int64(len(data)) > d.maxSize {
		return 0, newOversizeError(d.maxSize)
	}
	d.hasher.Write(data)
	return len(data), d.storeData(data, d.position.Add(int64(len(data)))-int64(len(data)))
}

// byteCounter is an io.Writer that only counts.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// memoryFile is an io.WriterAt that grows beyond its capacity only if needed.
type memoryFile []byte

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	size := max(len(*f), int(offset)+len(data))
	*f = slices.Grow(*f, size-len(*f))[:size]
	return copy((*f)[offset:], data), nil
}

// prefixFile keeps the first maxUnverifiedObjectSize bytes, and discards the rest.
type prefixFile struct{ memoryFile }

func (f *prefixFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > maxUnverifiedObjectSize {
		return len(data), nil
	}
	return f.memoryFile.WriteAt(data, offset)
}
