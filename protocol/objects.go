package protocol

import "fmt"

// ObjectSource returns the ledger object with a hash. It need not be trusted.
type ObjectSource func(hash Hash) ([]byte, error)

// LoadObject fetches, verifies and decodes the object with hash.
func LoadObject[T any](source ObjectSource, hash Hash) (*T, error) {
	data, err := source(hash)
	if err != nil {
		return nil, fmt.Errorf("load %T %s: %w", (*T)(nil), hash, err)
	}
	if actual := HashBytes(data); actual != hash {
		return nil, Errorf(CodeHashMismatch, "%T has hash %s, expected %s", (*T)(nil), actual, hash)
	}
	return Decode[T](data)
}
