package blobfiles

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/protocol"
)

// partialSuffix ends the name of a transfer that an earlier release left unfinished.
const partialSuffix = ".partial"

// DeleteBlob removes the blob of key, if there is one. The next CompactRound saves the removal and
// frees the space.
func (s *Store) DeleteBlob(key Key) error {
	return s.accessIndex(key.Round, func(index *roundIndex) error {
		index.forgetBlob(key)
		return s.removeFile(s.getSeparatePath(key))
	})
}

// PruneRound deletes the blobs of a closed round that none of manifests lists. Afterwards, Put
// refuses that round and all earlier ones. It copies nothing, so a pack that keeps a blob keeps its size.
func (s *Store) PruneRound(round uint64, manifests ...*protocol.Manifest) error {
	s.closeRounds(round)
	return s.accessIndex(round, func(index *roundIndex) error {
		keys, listErr := s.listReadableBlobs(round)
		names, err := s.listFiles(round)
		errs := []error{listErr, err}
		for _, key := range keys {
			if !slices.ContainsFunc(manifests, func(manifest *protocol.Manifest) bool {
				update := manifest.FindUpdate(key.Unit)
				return update != nil && NewUpdateKey(round, update) == key
			}) {
				errs = append(errs, s.DeleteBlob(key))
			}
		}
		for _, name := range names {
			if strings.HasSuffix(name, partialSuffix) {
				errs = append(errs, s.removeFile(index.getPath(name)))
			}
		}
		return errors.Join(append(errs, s.sealRound(index))...)
	})
}

func (s *Store) sealRound(index *roundIndex) error {
	defer s.lockWrites()()
	return index.sealPacks()
}

// DeleteRound deletes all files of a closed round.
func (s *Store) DeleteRound(round uint64) error {
	s.closeRounds(round)
	s.corruptions.removeRound(round)
	err := s.fs.RemoveAll(s.getRoundPath(round))
	index := s.acquireIndex(round)
	defer s.releaseIndex(index)
	index.listBlobs() // Forgets the records of the deleted packs.
	return err
}

// CompactRound frees the space of the deleted blobs of a closed round. It appends the other blobs of
// each sparse pack to a new one, and deletes the old pack once all of them are durable. A corrupt
// record keeps its pack until it is replaced. waitForQuota precedes each copy. An overloaded disk
// leaves the work to a later call. Without space for the copies, it frees the unused records in place.
func (s *Store) CompactRound(ctx context.Context, round uint64, waitForQuota func(size int) error) error {
	return s.compactPacks(ctx, round, waitForQuota, s.wasOverloaded)
}

// FreeDeletedBlobs frees their space in the sparse packs of a closed round, and copies no other blob.
func (s *Store) FreeDeletedBlobs(round uint64) error {
	return s.accessIndex(round, func(index *roundIndex) (err error) {
		for sparse := range index.findSparsePacks() {
			err = errors.Join(err, s.punchUnusedRecords(index, sparse))
		}
		return err
	})
}

// CompactRoundDespiteOverload is CompactRound, except that only waitForQuota yields to uploads.
func (s *Store) CompactRoundDespiteOverload(ctx context.Context, round uint64, waitForQuota func(size int) error) error {
	return s.compactPacks(ctx, round, waitForQuota, func() bool { return false })
}

func (s *Store) compactPacks(ctx context.Context, round uint64, waitForQuota func(size int) error, shouldPostpone func() bool) error {
	return s.accessIndex(round, func(index *roundIndex) error {
		errs := []error{s.sealRound(index)}
		for sparse, keys := range index.findSparsePacks() {
			if spaceErr := s.checkReserve(len(keys)*sparse.blobSize, s.reserveBytes/compactionReserveRatio); spaceErr != nil {
				if err := s.punchUnusedRecords(index, sparse); err != nil {
					errs = append(errs, spaceErr, err)
				}
				continue
			}
			var copies errgroup.Group
			copies.SetLimit(maxConcurrentCopies)
			for _, key := range keys {
				if err := waitForQuota(sparse.blobSize); err != nil || shouldPostpone() {
					return errors.Join(err, copies.Wait())
				}
				copies.Go(func() error {
					content := make([]byte, sparse.blobSize)
					if err := s.ReadBlob(key, content); err != nil {
						return err
					}
					return s.submitRequest(newWriteRequest(ctx, key, content))
				})
			}
			errs = append(errs, copies.Wait(), s.sealRound(index))
		}
		return errors.Join(errs...)
	})
}

// findSparsePacks returns the blobs of each pack that is worth a compaction.
func (i *roundIndex) findSparsePacks() map[*pack][]Key {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	keysByPack := i.groupKeys()
	for listed, keys := range keysByPack {
		unusedSize := listed.fileSize - int64(len(keys))*listed.getRecordSize()
		if unusedSize*compactionDivisor < listed.fileSize || i.hasUncertainPack() {
			delete(keysByPack, listed)
		}
	}
	return keysByPack
}
