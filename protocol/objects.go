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

// CacheObjects returns a source that keeps every result of source. It is not safe for concurrent use.
func CacheObjects(source ObjectSource) ObjectSource {
	objects := map[Hash][]byte{}
	return func(hash Hash) (data []byte, err error) {
		if objects[hash] == nil {
			objects[hash], err = source(hash)
		}
		return objects[hash], err
	}
}
