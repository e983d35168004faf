package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Writer appends rounds to a continuous archive. It is not safe for concurrent use.
type Writer struct {
	storage Storage
	index   Index
	// indexFile is the content that index was read from or written as, or nil.
	indexFile []byte
}

// Blocks is a segment with the hashes that it adds to the log.
type Blocks struct {
	Segment
	// Frontier holds the left siblings of the opening block, smallest first.
	Frontier []protocol.Hash
	// Leaves holds the hashes of the opening block and of all blocks of the round.
	Leaves []protocol.Hash
	// last is the header of the last range so far, and size the sum of all ranges with their headers.
	last *protocol.HeaderProof
	size int64
}

// AppendRange adds blocks, whose response is frames, and after which the ledger has state. A range that would make
// the segment too large, and each later one, is instead written to storage at once.
func (b *Blocks) AppendRange(storage Storage, blocks []*protocol.CommittedBlock, frames []byte, state *protocol.State,
) error {
	for _, committed := range blocks {
		b.Leaves = append(b.Leaves, committed.Block.Header.ComputeHash())
	}
	opening := cmp.Or(b.last, &b.Headers[0])
	b.last = &protocol.HeaderProof{Header: blocks[len(blocks)-1].Block.Header, State: *state}
	if b.size += int64(len(frames) + len(protocol.Encode(b.last))); b.size <= segmentSplitSize || len(b.Ranges) == 0 {
		b.Headers, b.Ranges = append(b.Headers, *b.last), append(b.Ranges, frames)
		return nil
	}
	return writeSegment(storage, &Segment{Headers: []protocol.HeaderProof{*opening, *b.last}, Ranges: [][]byte{frames}})
}

func writeSegment(storage Storage, segment *Segment) error {
	return storage.WriteFile(formatSegmentPath(segment.Headers[0].Header.Height), encodeFile(segment))
}

// Addition is a verified round whose plain files are already written.
type Addition struct {
	Summary *protocol.Summary
	// Blocks holds the consecutive segments up to Summary.Height that the archive lacks.
	Blocks []*Blocks
	// Head is the head of the archive if it reaches Summary.Height, and otherwise a later one.
	Head *protocol.Head
	// WriterTime is zero, unless Head is new and its wall time was ahead of this local time at its arrival.
	WriterTime protocol.Timestamp
	// Proof is the inclusion proof of Summary.Height in Head.
	Proof []protocol.Hash
}

// OpenWriter opens the archive in storage, which the caller has locked. task and isLedgerOnly apply to a new archive.
func OpenWriter(storage Storage, networkID protocol.Hash, task protocol.TaskName, isLedgerOnly bool) (*Writer, error) {
	index := &Index{Version: formatVersion, NetworkID: networkID, IsLedgerOnly: isLedgerOnly, Task: task}
	data, err := storage.ReadFile(PathIndex, maxRecordSize)
	if err == nil {
		index, err = decodeIndex(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("archive %s: %w", storage, err)
	}
	return &Writer{storage: storage, index: *index, indexFile: data}, nil
}

// GetIndex returns the committed index, whose LastRound is zero for an empty archive.
func (w *Writer) GetIndex() *Index { return &w.index }

// GetHeadTime returns the time up to which the head of the archive holds every finished round.
func (w *Writer) GetHeadTime() protocol.Timestamp {
	last := &w.index.Head.Last
	return cmp.Or(w.index.WriterTime, last.State.ToWallTime(last.Header.Time))
}

// WritePage writes the page that starts with the first of summaries. The pages must reach a head
// before it is passed to Commit. A longer page remains, because another writer's head may need it.
func (w *Writer) WritePage(summaries []*protocol.Summary) error {
	path, data := formatPagePath(summaries[0].Task, summaries[0].Index/PageLength), encodeFile(summaries)
	return w.storage.UpdateFile(path, func(current []byte) ([]byte, error) {
		page, err := decodeFile[[]protocol.Summary](path, current)
		if err == nil && len(*page) > len(summaries) && bytes.Equal(encodeFile((*page)[:len(summaries)]), data) {
			return current, nil
		}
		return data, nil
	})
}

// Commit durably adds a round. After an error or a crash, the archive has it in full or not at all.
func (w *Writer) Commit(addition *Addition) error {
	index, summary := w.index, addition.Summary
	if index.LastRound == 0 {
		first := addition.Blocks[0]
		index.StartIndex, index.FirstRound, index.LastHeight = summary.Index, summary.FirstRound, first.Headers[0].Header.Height
		index.Before = listSiblings(index.LastHeight, index.LastHeight+1)
		for position, root := range first.Frontier {
			index.Before[position].Root = root
		}
	} else if summary.Index != index.EndIndex {
		return fmt.Errorf("round %d does not follow round %d, the last of the archive", summary.FirstRound, index.LastRound)
	}
	index.After = nil
	tiles := &tileBuffer{storage: w.storage, index: &index, tiles: map[uint64][]protocol.Hash{},
		isChanged: map[uint64]bool{}}
	for _, blocks := range addition.Blocks {
		for offset, leaf := range blocks.Leaves {
			if offset == 0 && w.index.LastRound > 0 {
				continue // The archive ends with this leaf, and the roots below show that it is the same.
			}
			if err := tiles.appendLeaf(blocks.Headers[0].Header.Height+uint64(offset), leaf); err != nil {
				return err
			}
		}
	}
	index.EndIndex, index.LastRound, index.Head = summary.Index+1, summary.Round, *addition.Head
	for position, sibling := range listSiblings(index.LastHeight, index.Head.Checkpoint.Checkpoint.Size) {
		sibling.Root = addition.Proof[position]
		if sibling.Start > index.LastHeight {
			index.After = append(index.After, sibling)
		}
	}
	for _, head := range []*protocol.Head{&w.index.Head, &index.Head} {
		if log := head.Checkpoint.Checkpoint; log.Size > 0 {
			if err := tiles.getTree().checkRoot(log); err != nil {
				return fmt.Errorf("the network does not continue the archive: %w", err)
			}
		}
	}
	if index.Head.Checkpoint.Checkpoint != w.index.Head.Checkpoint.Checkpoint {
		index.WriterTime = addition.WriterTime
	}
	return w.writeFiles(&index, addition.Blocks, tiles)
}

func (w *Writer) writeFiles(index *Index, segments []*Blocks, tiles *tileBuffer) error {
	for _, blocks := range segments {
		if err := writeSegment(w.storage, &blocks.Segment); err != nil {
			return err
		}
	}
	for number := range tiles.isChanged {
		if err := tiles.writeTile(number); err != nil {
			return err
		}
	}
	data := encodeIndex(index)
	if err := w.storage.UpdateFile(PathIndex, func(current []byte) ([]byte, error) {
		if !bytes.Equal(current, w.indexFile) && !bytes.Equal(current, data) {
			return nil, fmt.Errorf("another writer has extended archive %s; run only one, which continues when it is "+
				"repeated", w.storage)
		}
		return data, nil
	}); err != nil {
		return err
	}
	w.index, w.indexFile = *index, data
	return nil
}

// tileBuffer holds the tiles that one commit reads and changes.
type tileBuffer struct {
	storage   Storage
	index     *Index
	tiles     map[uint64][]protocol.Hash
	isChanged map[uint64]bool
}

func (b *tileBuffer) getTree() tree { return tree{b.index, b.readTile} }

func (b *tileBuffer) readTile(number uint64) ([]protocol.Hash, error) {
	if _, isLoaded := b.tiles[number]; !isLoaded {
		data, err := b.storage.ReadFile(formatTilePath(number), maxRecordSize)
		if err != nil {
			return nil, err
		}
		tile, err := decodeFile[[]protocol.Hash](formatTilePath(number), data)
		if err != nil {
			return nil, err
		}
		b.tiles[number] = *tile
	}
	return b.tiles[number], nil
}

// writeTile keeps the hashes that another writer has added since the tile was read.
func (b *tileBuffer) writeTile(number uint64) error {
	return b.storage.UpdateFile(formatTilePath(number), func(current []byte) ([]byte, error) {
		tile := slices.Clone(b.tiles[number])
		if other, err := decodeFile[[]protocol.Hash](formatTilePath(number), current); err == nil {
			tile = extendTile(tile, len(*other))
			for offset, hash := range *other {
				tile[offset] = cmp.Or(tile[offset], hash)
			}
		}
		return encodeFile(tile), nil
	})
}

// extendTile appends zeros, which stand for the hashes before the first one of an archive.
func extendTile(tile []protocol.Hash, minLength int) []protocol.Hash {
	return append(tile, make([]protocol.Hash, max(minLength-len(tile), 0))...)
}

// appendLeaf stores the leaf at height, and the root of each subtree that it completes.
func (b *tileBuffer) appendLeaf(height uint64, hash protocol.Hash) (err error) {
	b.index.LastHeight = height
	for end, width := height+1, uint64(1); end%width == 0; width *= 2 {
		if width > 1 {
			if hash, err = b.getTree().hashChildren(end-width, end); err != nil {
				return err
			}
		}
		number, offset := locateHash(end-width, end)
		tile, err := b.readTile(number)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		tile = extendTile(tile, int(offset)+1) // Later hashes are those of another writer or an interrupted commit.
		tile[offset], b.tiles[number], b.isChanged[number] = hash, tile, true
	}
	return nil
}
