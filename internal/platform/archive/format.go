// Package archive writes and reads continuous archives, which grow by a few files per round.
//
// A static file cannot hold a proof in a log that keeps growing. Such an archive therefore holds
// the log's hashes, and Adapter derives the responses of the public HTTP API from them. The
// reader trusts nothing in it: a client verifies those responses like any others.
//
//	/v1/index            Index; replacing it commits a round
//	/v1/segments/HEIGHT  Segment of the round that opened at HEIGHT, or of a later range of a large round
//	/v1/pages/N          []protocol.Summary from index N*PageLength
//	/v1/tasks/T/pages/N  the same for task T, if the archive holds that instead of the default task
//	/v1/tiles/N          the log's hashes from tlog.StoredHashIndex N*tileLength, as []protocol.Hash
//	/v1/packs/ROUND      the blobs of the round's manifest, concatenated
//
// All but packs hold the canonical encoding of the value and then its SHA-256. The genesis,
// transitions, objects and models are plain files at their paths of the API. Only the index, the last
// page and the last tile are ever replaced, and the latter two only by longer versions.
package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Paths of the files that have no parameter.
const (
	// PathIndex exists only in a continuous archive.
	PathIndex = "/v1/index"
	// PathRounds lists the rounds of an archive. It is a file of a complete export, and Adapter derives it.
	PathRounds = "/v1/archive"
)

// The index has a later version only while it needs Index.WriterTime or Task, which earlier releases would ignore.
const (
	formatVersion     = 1
	timedIndexVersion = 4
	taskIndexVersion  = 5
)

// Index describes the committed part of an archive.
type Index struct {
	_            struct{} `cbor:",toarray"`
	Version      uint64
	NetworkID    protocol.Hash
	IsLedgerOnly bool
	// The archive holds the summaries StartIndex to EndIndex-1, which cover FirstRound to LastRound.
	StartIndex, EndIndex  uint64
	FirstRound, LastRound uint64
	// LastHeight is the height of the last archived block.
	LastHeight uint64
	// Head ends at or after LastHeight. It is replaced only once the tiles cover it, so that
	// they prove the consistency of any two heads of the archive.
	Head protocol.Head
	// Before holds the siblings that cover the leaves before the tiles, and After those that
	// cover the leaves from LastHeight+1 to Head.
	Before, After []Subtree
	// WriterTime is zero, unless the wall time of Head was ahead of this time of the writer's clock at its arrival.
	WriterTime protocol.Timestamp `cbor:"-"`
	// Task is that of the summaries, segments and packs.
	Task protocol.TaskName `cbor:"-"`
}

// taskIndex is the file of an Index with a Task.
type taskIndex struct {
	_          struct{} `cbor:",toarray"`
	Version    uint64
	Index      Index
	WriterTime protocol.Timestamp
	Task       protocol.TaskName
}

// timedIndex is the file of an Index with a WriterTime.
type timedIndex struct {
	_          struct{} `cbor:",toarray"`
	Version    uint64
	Index      Index
	WriterTime protocol.Timestamp
}

// Segment holds the blocks of one round, or block 1. If it ends before its round, each later range of that
// round has its own segment.
type Segment struct {
	_ struct{} `cbor:",toarray"`
	// Headers holds the opening header and the last one of each range, without inclusion proofs.
	Headers []protocol.HeaderProof
	// Ranges holds the responses with the blocks between consecutive Headers.
	Ranges [][]byte
}

// FormatPackPath returns the path of the blobs of round.
func FormatPackPath(round uint64) string { return fmt.Sprintf("/v1/packs/%d", round) }

func formatSegmentPath(openHeight uint64) string { return fmt.Sprintf("/v1/segments/%d", openHeight) }

func formatPagePath(task protocol.TaskName, number uint64) string {
	return httpapi.FormatTaskPath(task, fmt.Sprintf("/v1/pages/%d", number))
}

func formatTilePath(number uint64) string { return fmt.Sprintf("/v1/tiles/%d", number) }

// IsPlainPath reports whether a continuous archive holds the response for path as a file.
func IsPlainPath(path string) bool {
	switch kind, _, _ := strings.Cut(strings.TrimPrefix(path, "/v1/"), "/"); kind {
	case "genesis", "transitions", "objects", "models", "packs":
		return true
	default:
		return false
	}
}

func encodeFile(value any) []byte {
	data := protocol.Encode(value)
	checksum := protocol.HashBytes(data)
	return append(data, checksum[:]...)
}

func decodeFile[T any](path string, data []byte) (*T, error) {
	size := max(len(data)-len(protocol.Hash{}), 0)
	if checksum := protocol.HashBytes(data[:size]); !bytes.Equal(checksum[:], data[size:]) {
		// The file should hold a whole value and then a whole checksum.
		rest, err := cbor.UnmarshalFirst(data, new(cbor.RawMessage))
		if errors.Is(err, io.ErrUnexpectedEOF) || len(data) == 0 || err == nil && bytes.HasPrefix(
			new(protocol.HashBytes(data[:len(data)-len(rest)]))[:], rest) {
			return nil, fmt.Errorf("%s is truncated after %d bytes", path, len(data))
		}
		return nil, fmt.Errorf("%s does not match its checksum", path)
	}
	if path == PathIndex {
		if err := protocol.CheckEncodedVersion(path, data[:size], taskIndexVersion); err != nil {
			return nil, err
		}
	}
	return protocol.Decode[T](data[:size])
}

func encodeIndex(index *Index) []byte {
	if index.Task != protocol.DefaultTask {
		return encodeFile(&taskIndex{Version: taskIndexVersion, Index: *index, WriterTime: index.WriterTime,
			Task: index.Task})
	} else if index.WriterTime == 0 {
		return encodeFile(index)
	}
	return encodeFile(&timedIndex{Version: timedIndexVersion, Index: *index, WriterTime: index.WriterTime})
}

func decodeIndex(data []byte) (*Index, error) {
	if protocol.CheckEncodedVersion(PathIndex, data, formatVersion) == nil {
		return decodeFile[Index](PathIndex, data)
	} else if protocol.CheckEncodedVersion(PathIndex, data, timedIndexVersion) != nil {
		file, err := decodeFile[taskIndex](PathIndex, data)
		if err != nil {
			return nil, err
		}
		file.Index.WriterTime = file.WriterTime
		file.Index.Task, err = protocol.ParseTaskName(string(file.Task))
		return &file.Index, err
	}
	timed, err := decodeFile[timedIndex](PathIndex, data)
	if err != nil {
		return nil, err
	}
	if timed.Version != timedIndexVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d or %d", PathIndex, timed.Version, formatVersion, timedIndexVersion)
	}
	timed.Index.WriterTime = timed.WriterTime
	return &timed.Index, nil
}
