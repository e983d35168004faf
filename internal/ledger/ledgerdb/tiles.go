package ledgerdb

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// tileHeight is the height of a C2SP tile, which has 256 hashes or entries when full.
	tileHeight = 8
	// entryBundleLevel is the level that package tlog gives to a tile of entries.
	entryBundleLevel = -1
)

// Tile identifies a C2SP hash tile or entry bundle.
type Tile struct{ tile tlog.Tile }

// ParseTilePath parses a C2SP path such as /tile/0/x001/234.p/5 or /tile/entries/000.
func ParseTilePath(path string) (Tile, error) {
	// The path of package tlog adds the tile height, and names the entry level "data".
	remainder, hasPrefix := strings.CutPrefix(path, httpapi.PathTilePrefix)
	level, coordinates, _ := strings.Cut(remainder, "/")
	isValid := hasPrefix && level != "data"
	if level == "entries" {
		level = "data"
	}
	tile, err := tlog.ParseTilePath("tile/8/" + level + "/" + coordinates)
	if !isValid || err != nil || tile.N < 0 || tile.L >= 64/tileHeight || tile.N >= protocol.MaxLogSize>>(tileHeight*(max(tile.L, 0)+1)) {
		return Tile{}, protocol.Errorf(protocol.CodeNotFound, "path %.128q does not name a tile", path)
	}
	return Tile{tile}, nil
}

// GetRequiredSize returns the smallest log size that has t.
func (t Tile) GetRequiredSize() uint64 {
	return (uint64(t.tile.N)<<tileHeight + uint64(t.tile.W)) << (tileHeight * max(t.tile.L, 0))
}

// ReadTile returns the content of tile. Tiles are generated on request, because storing
// every partial width would cost 1 MB per full tile.
func (db *DB) ReadTile(tile Tile) ([]byte, error) {
	end := tile.GetRequiredSize()
	if size := db.GetSize(); end > size {
		return nil, protocol.Errorf(protocol.CodeNotFound, "tile requires log size %d, but the ledger has %d blocks", end, size)
	}
	if tile.tile.L != entryBundleLevel {
		return tlog.ReadTileData(tile.tile, db)
	}
	var bundle []byte
	start, missingCount := end-uint64(tile.tile.W), tile.tile.W
	err := db.scanForward(tableHeader.buildKey(nil, start), tableHeader.buildKey(nil, end), math.MaxInt, func(_, header []byte) error {
		bundle = append(binary.BigEndian.AppendUint16(bundle, uint16(len(header))), header...)
		missingCount--
		return nil
	})
	if err == nil && missingCount > 0 {
		return nil, fmt.Errorf("headers at heights %d to %d: %w", start, end-1, ErrIncomplete)
	}
	return bundle, err
}
