package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// Writer appends rounds to a continuous archive. It is not safe for concurrent use.
type Writer struct {
	directory *Directory
	index     Index
}

// Blocks is a segment with the hashes that it adds to the log.
type Blocks struct {
	Segment
	// Frontier holds the left siblings of the opening block, smallest first.
	Frontier []protocol.Hash
	// Leaves holds the hashes of the opening block and of the segment's blocks.
	Leaves []protocol.Hash
}

// AppendRange adds blocks, whose response is frames, and after which the ledger has state.
func (b *Blocks) AppendRange(blocks []*protocol.CommittedBlock, frames []byte, state *protocol.State) {
	for _, committed := range blocks {
		b.Leaves = append(b.Leaves, committed.Block.Header.ComputeHash())
	}
	b.Headers = append(b.Headers, protocol.HeaderProof{Header: blocks[len(blocks)-1].Block.Header, State: *state})
	b.Ranges = append(b.Ranges, frames)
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

// OpenWriter opens the archive in directory, which the caller has locked. task and isLedgerOnly apply to a new archive.
func OpenWriter(directory *Directory, networkID protocol.Hash, task protocol.TaskName, isLedgerOnly bool,
) (*Writer, error) {
	w := &Writer{directory: directory, index: Index{Version: formatVersion, NetworkID: networkID,
		IsLedgerOnly: isLedgerOnly, Task: task}}
	data, err := durable.ReadFile(directory.FS, directory.GetFilePath(PathIndex), maxRecordSize)
	if err == nil {
		var index *Index
		if index, err = decodeIndex(data); err == nil {
			w.index = *index
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("archive %s: %w", directory.Path, err)
	}
	return w, nil
}

func readFile[T any](directory *Directory, path string) (*T, error) {
	data, err := durable.ReadFile(directory.FS, directory.GetFilePath(path), maxRecordSize)
	if err != nil {
		return nil, err
	}
	return decodeFile[T](path, data)
}

// GetIndex returns the committed index, whose LastRound is zero for an empty archive.
func (w *Writer) GetIndex() *Index { return &w.index }

// GetHeadTime returns the time up to which the head of the archive holds every finished round.
func (w *Writer) GetHeadTime() protocol.Timestamp {
	last := &w.index.Head.Last
	return cmp.Or(w.index.WriterTime, last.State.ToWallTime(last.Header.Time))
}

// WritePage writes the page that starts with the first of summaries. The pages must reach a head
// before it is passed to Commit.
func (w *Writer) WritePage(summaries []*protocol.Summary) error {
	return w.directory.WriteFile(formatPagePath(summaries[0].Task, summaries[0].Index/PageLength),
		encodeFile(summaries))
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
	tiles := &tileBuffer{directory: w.directory, index: &index, tiles: map[uint64][]protocol.Hash{}, isChanged: map[uint64]bool{}}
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
		data := encodeFile(&blocks.Segment)
		if len(data) > maxSegmentSize {
			return fmt.Errorf("the blocks of round %d have %d bytes, limit is %d", index.LastRound, len(data), maxSegmentSize)
		}
		if err := w.directory.WriteFile(formatSegmentPath(blocks.Headers[0].Header.Height), data); err != nil {
			return err
		}
	}
	for number := range tiles.isChanged {
		if err := w.directory.WriteFile(formatTilePath(number), encodeFile(tiles.tiles[number])); err != nil {
			return err
		}
	}
	if err := w.directory.WriteFile(PathIndex, encodeIndex(index)); err != nil {
		return err
	}
	w.index = *index
	return nil
}

// tileBuffer holds the tiles that one commit reads and changes.
type tileBuffer struct {
	directory *Directory
	index     *Index
	tiles     map[uint64][]protocol.Hash
	isChanged map[uint64]bool
}

func (b *tileBuffer) getTree() tree { return tree{b.index, b.readTile} }

func (b *tileBuffer) readTile(number uint64) ([]protocol.Hash, error) {
	if _, isLoaded := b.tiles[number]; !isLoaded {
		tile, err := readFile[[]protocol.Hash](b.directory, formatTilePath(number))
		if err != nil {
			return nil, err
		}
		b.tiles[number] = *tile
	}
	return b.tiles[number], nil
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
		// Zeros precede the first hash of an archive. Later hashes are those of an interrupted commit.
		tile = append(tile, make([]protocol.Hash, max(int(offset)-len(tile), 0))...)
		b.tiles[number], b.isChanged[number] = append(tile[:offset], hash), true
	}
	return nil
}
