package server

import (
	"crypto/sha256"
	"hash"
	"io"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/protocol"
)

// verifyingReader hashes a replica while it is read from start to end. If the replica is
// corrupt, the last read fails, so the receiver sees a truncated response and not a forged
// one. A range that does not start at zero relies on the check of blobfiles.Store.OpenSizedBlob.
type verifyingReader struct {
	file          io.ReaderAt
	key           blobfiles.Key
	size          int64
	onDamagedBlob func(blobfiles.Key)
	hasher        hash.Hash
	hashedSize    int64
}

// newVerifyingReader returns the size bytes of file, for one goroutine.
func newVerifyingReader(file io.ReaderAt, size int64, key blobfiles.Key, onDamagedBlob func(blobfiles.Key)) io.ReadSeeker {
	return io.NewSectionReader(&verifyingReader{file: file, key: key, size: size, onDamagedBlob: onDamagedBlob, hasher: sha256.New()}, 0, size)
}

func (r *verifyingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := r.file.ReadAt(buffer, offset)
	if size == len(buffer) {
		err = nil // io.ReaderAt may return io.EOF with the last bytes.
	}
	if err == nil && offset == r.hashedSize {
		r.hasher.Write(buffer)
		r.hashedSize += int64(size)
		if r.hashedSize == r.size {
			err = r.key.CheckHash(protocol.Hash(r.hasher.Sum(nil)))
		}
	}
	if err != nil {
		r.onDamagedBlob(r.key)
		return 0, err
	}
	return size, nil
}
