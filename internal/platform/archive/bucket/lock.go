package bucket

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// exportCommit follows the first line of the lock once an export has decided its last two files. Whichever writer
// copies it to them, they belong to one head.
type exportCommit struct {
	_            struct{} `cbor:",toarray"`
	Head, Rounds []byte
}

// Lock implements archive.Storage. It also completes an export that was killed after its commit.
func (b *Bucket) Lock(purpose string) (io.Closer, error) {
	// An index decides the purpose by itself, so that a refused writer cannot claim the copy of a local archive.
	hasIndex, err := archive.HasFile(b, archive.PathIndex)
	if err != nil {
		return nil, err
	}
	b.claim = []byte(purpose + "\n")
	var content []byte
	err = b.UpdateFile(archive.PathLock, func(current []byte) ([]byte, error) {
		if content = current; len(current) == 0 || hasIndex {
			content = b.claim
		} else if other, _, _ := bytes.Cut(current, []byte("\n")); string(other) != purpose {
			return nil, fmt.Errorf("%w: %s is reserved for %.200q, but this is %q; use another prefix",
				archive.ErrUnusable, b, other, purpose)
		}
		return content, nil
	})
	if err != nil {
		return nil, err
	}
	for _, version := range []*string{nil, new(`"00000000000000000000000000000000"`)} {
		if err := b.replaceVersion(archive.PathLock, version, content); err == nil ||
			getStatus(err) == http.StatusNotImplemented {
			return nil, fmt.Errorf("%w: the server of %s does not enforce If-None-Match and If-Match, which keep "+
				"two writers from damaging an archive", archive.ErrUnusable, b)
		} else if !isConflict(err) {
			return nil, b.wrapError("write", archive.PathLock, err)
		}
	}
	if len(content) > len(b.claim) {
		err = b.applyCommit(content)
	}
	return io.NopCloser(nil), err
}

// CompleteExport implements archive.Storage.
func (b *Bucket) CompleteExport(head, rounds []byte) error {
	content := slices.Concat(b.claim, protocol.Encode(&exportCommit{Head: head, Rounds: rounds}))
	if err := b.UpdateFile(archive.PathLock, func(current []byte) ([]byte, error) {
		if !bytes.Equal(current, b.claim) && !bytes.Equal(current, content) {
			return nil, fmt.Errorf("%w: another writer has completed an export in %s", archive.ErrUnusable, b)
		}
		return content, nil
	}); err != nil {
		return err
	}
	return b.applyCommit(content)
}

// applyCommit writes the files of the exportCommit in lockContent.
func (b *Bucket) applyCommit(lockContent []byte) error {
	commit, err := protocol.Decode[exportCommit](lockContent[len(b.claim):])
	if err != nil {
		return fmt.Errorf("%s%s: %w", b, archive.PathLock, err)
	}
	if err := b.WriteFile(httpapi.PathHead, commit.Head); err != nil {
		return err
	}
	return b.WriteFile(archive.PathRounds, commit.Rounds)
}
