package ledgerdb

import (
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// table is the first byte of a key. The package comment gives the layout of each.
type table byte

const (
	tableBody       table = 'b'
	tableCheckpoint table = 'c'
	tableMetadata   table = 'd'
	tableIdentity   table = 'f'
	tableHeader     table = 'h'
	tableLogHash    table = 'l'
	tableModel      table = 'm'
	tableObject     table = 'o'
	tableRound      table = 'r'
	tableSummary    table = 's'
	tableUpdate     table = 'u'
	tableValidators table = 'v'
	tableRecord     table = 'w'

	tableTransitionProof table = 'e'
	tableGap             table = 'g'
	tableFormerStores    table = 'x'
	tableClosing         table = 'n'
)

// buildKey returns the key with name, which may be nil, followed by numbers.
func (t table) buildKey(name []byte, numbers ...uint64) []byte {
	key := append(append(make([]byte, 0, 1+len(name)+8*len(numbers)), byte(t)), name...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// buildTaskKey is buildKey in the table of task. The default task has t itself, and the others share the upper-case
// table, in which a zero byte ends the name of the task.
func (t table) buildTaskKey(task protocol.TaskName, name []byte, numbers ...uint64) []byte {
	if task == protocol.DefaultTask {
		return t.buildKey(name, numbers...)
	}
	return (t - 'a' + 'A').buildKey(slices.Concat([]byte(task), []byte{0}, name), numbers...)
}

// logLevelsPerTier is the number of tree levels that are stored together. The 62 hashes of
// such a subtree fit one table block.
const logLevelsPerTier = 5

// buildLogHashKey returns the key of the log hash with a tlog.StoredHashIndex. Within a tier, that
// order keeps each subtree contiguous, so a proof reads one table block per tier instead of per level.
func buildLogHashKey(hashIndex int64) []byte {
	level, _ := tlog.SplitStoredHashIndex(hashIndex)
	return tableLogHash.buildKey([]byte{byte(level / logLevelsPerTier)}, uint64(hashIndex))
}

// getBounds returns the range of all keys of t.
func (t table) getBounds() (lower, upper []byte) { return []byte{byte(t)}, []byte{byte(t) + 1} }

// parseLastNumber returns the last number of key.
func parseLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// identity is the value of tableIdentity.
type identity struct {
	_         struct{} `cbor:",toarray"`
	Version   uint64
	NetworkID protocol.Hash
}

// entryPosition is the value of tableUpdate.
type entryPosition struct {
	_          struct{} `cbor:",toarray"`
	Height     uint64
	EntryIndex uint32
}

// closingRecord is the value of tableClosing. The block at Height closed or skipped the rounds from FirstRound to that
// of the key.
type closingRecord struct {
	_          struct{} `cbor:",toarray"`
	Height     uint64
	FirstRound uint64
	IsSkipped  bool
	Manifests  []protocol.Hash
}

// committedBlockPrefix precedes the header in the encoding of a protocol.CommittedBlock: it
// starts the array of the committed block and the array of the block.
var committedBlockPrefix = []byte{0x82, 0x82}
