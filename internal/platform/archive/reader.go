package archive

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// reader derives responses from one index of an archive. It is safe for concurrent use.
type reader struct {
	index *Index
	// fetchFile fails with fs.ErrNotExist for a missing file.
	fetchFile   func(ctx context.Context, path string, maxSize int) ([]byte, error)
	markInvalid func(error) error

	// Each kind has its own cache, so that a large segment does not evict the files that lead to it.
	records, segments fileCache
	// splitHeights maps the opening height of a round with several segments to the end of the first, which the
	// later ones evict.
	splitHeights sync.Map
}

func loadFile[T any](ctx context.Context, r *reader, path string, maxSize int) (value T, err error) {
	cache := &r.records
	if maxSize > maxRecordSize {
		cache = &r.segments
	}
	file := cache.getFile(path)
	if err := file.lock.Acquire(ctx, 1); err != nil {
		return value, err
	}
	defer file.lock.Release(1)
	if value, isLoaded := file.value.(T); isLoaded {
		return value, nil
	}
	data, err := r.fetchFile(ctx, path, maxSize)
	if err != nil {
		return value, err
	}
	decoded, err := decodeFile[T](path, data)
	if err != nil {
		return value, r.markInvalid(err)
	}
	file.value = *decoded
	cache.recordSize(path, len(data))
	return *decoded, nil
}

// buildResponse returns the body that a store serves at path, or an error that matches fs.ErrNotExist.
func (r *reader) buildResponse(ctx context.Context, path string) ([]byte, error) {
	index, size := r.index, r.index.Head.Checkpoint.Checkpoint.Size
	log := tree{index, func(number uint64) ([]protocol.Hash, error) {
		return loadFile[[]protocol.Hash](ctx, r, formatTilePath(number), maxRecordSize)
	}}
	task := protocol.DefaultTask
	if rest, isTaskPath := strings.CutPrefix(path, httpapi.FormatTaskPath(index.Task, "/v1/")); isTaskPath {
		task, path = index.Task, "/v1/"+rest
	}
	var first, second uint64
	isMatch := func(format string) bool {
		_, err := fmt.Sscanf(path, format, []any{&first, &second}[:strings.Count(format, "%")]...)
		return err == nil
	}
	switch {
	case size > protocol.MaxLogSize || max(index.Head.Last.State.SummaryCount, index.EndIndex) > maxSummaryCount:
		return nil, r.markInvalid(fmt.Errorf("%s has a log of size %d with %d summaries", PathIndex, size, index.Head.Last.State.SummaryCount))
	case path == httpapi.PathHead:
		return protocol.Encode(&index.Head), nil
	case path == PathRounds:
		return fmt.Appendf(nil, `{"version":1,"network_id":"%s","task":"%s",`+
			`"summaries":[{"start":%d,"end":%d}],"continuous":true,"writer_time_ms":%d}`,
			index.NetworkID, index.Task, index.StartIndex, index.EndIndex, index.WriterTime), nil
	case isMatch("/v1/consistency/%d/%d") && 0 < first && first < second && second == size:
		return encodeResult(log.proveConsistency(first, second))
	case isMatch("/v1/summaries/%d/%d") && second-first <= httpapi.MaxSummariesPerRequest:
		return encodeResult(r.listSummaries(ctx, task, first, second))
	case isMatch("/v1/rounds/%d"):
		return encodeResult(r.findSummary(ctx, task, func(summary *protocol.Summary) bool {
			return summary.Round >= first
		}))
	case isMatch("/v1/headers/%d/%d") && first < second && second == size:
		segment, position, err := r.findHeader(ctx, first)
		if err != nil {
			return nil, err
		}
		proof := segment.Headers[position]
		proof.Proof, err = log.listRoots(listSiblings(first, second))
		return encodeResult(&proof, err)
	case isMatch("/v1/blocks/%d/%d"):
		segment, position, err := r.findHeader(ctx, first-1)
		if err != nil {
			return nil, err
		}
		if position < min(len(segment.Ranges), len(segment.Headers)-1) && segment.Headers[position+1].Header.Height == second-1 {
			return segment.Ranges[position], nil
		}
	}
	return nil, fs.ErrNotExist
}

func encodeResult(value any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return protocol.Encode(value), nil
}

func (r *reader) getSummary(ctx context.Context, task protocol.TaskName, index uint64) (*protocol.Summary, error) {
	path := formatPagePath(task, index/PageLength)
	page, err := loadFile[[]protocol.Summary](ctx, r, path, maxRecordSize)
	if err != nil {
		return nil, err
	}
	if index%PageLength >= uint64(len(page)) {
		return nil, fmt.Errorf("summary %d of %s: %w", index, path, fs.ErrNotExist)
	}
	return &page[index%PageLength], nil
}

func (r *reader) listSummaries(ctx context.Context, task protocol.TaskName, start, end uint64,
) (summaries []*protocol.Summary, err error) {
	summaries = make([]*protocol.Summary, end-start)
	for position := 0; err == nil && position < len(summaries); position++ {
		summaries[position], err = r.getSummary(ctx, task, start+uint64(position))
	}
	return summaries, err
}

// findSummary returns the first summary that matches, by binary search.
func (r *reader) findSummary(ctx context.Context, task protocol.TaskName, isMatch func(*protocol.Summary) bool,
) (found *protocol.Summary, err error) {
	count := r.index.Head.Last.State.SummaryCount
	if task != protocol.DefaultTask {
		count = r.index.EndIndex
	}
	sort.Search(int(count), func(index int) bool {
		var summary *protocol.Summary
		if err == nil {
			summary, err = r.getSummary(ctx, task, uint64(index))
		}
		if err == nil && isMatch(summary) {
			found = summary
		}
		return found == summary
	})
	if found == nil && err == nil {
		return nil, fs.ErrNotExist
	}
	return found, err
}

// findHeader returns the last segment that has the header at height, and its position there.
func (r *reader) findHeader(ctx context.Context, height uint64) (segment Segment, position int, err error) {
	summary := &protocol.Summary{} // Block 1 belongs to no round.
	if height > 0 {
		summary, err = r.findSummary(ctx, r.index.Task, func(summary *protocol.Summary) bool {
			return summary.Height > min(height, r.index.LastHeight-1)
		})
	}
	if err == nil {
		segment, err = r.findSegment(ctx, summary, height)
	}
	position = slices.IndexFunc(segment.Headers, func(proof protocol.HeaderProof) bool { return proof.Header.Height == height })
	if err == nil && position < 0 {
		err = fmt.Errorf("header at height %d: %w", height, fs.ErrNotExist)
	}
	return segment, position, err
}

// findSegment returns the segment of the round of summary that has the range after height, or else its last one.
func (r *reader) findSegment(ctx context.Context, summary *protocol.Summary, height uint64) (Segment, error) {
	splitHeight, isSplit := r.splitHeights.Load(summary.OpenHeight)
	if !isSplit || height < splitHeight.(uint64) {
		first, err := loadFile[Segment](ctx, r, formatSegmentPath(summary.OpenHeight), maxSegmentSize)
		if err != nil || len(first.Headers) == 0 {
			return first, err
		}
		endHeight := first.Headers[len(first.Headers)-1].Header.Height
		if height < endHeight || endHeight >= summary.Height {
			return first, nil
		}
		r.splitHeights.Store(summary.OpenHeight, endHeight)
	}
	height = min(height, summary.Height-1)
	return loadFile[Segment](ctx, r, formatSegmentPath(height-(height-summary.OpenHeight)%RangeLength), maxSegmentSize)
}
