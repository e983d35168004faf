package ledgerdb

import (
	"bytes"

	"github.com/ciderlane/fedledger/protocol"
)

// SearchObject reports whether the encoding of the object with hash contains pattern. It evicts no
// cached object, so it suits a scan.
func (db *DB) SearchObject(hash protocol.Hash, pattern []byte) (bool, error) {
	data, err := db.readObject(hash)
	return bytes.Contains(data, pattern), err
}
