package audit

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// blobReader fills blob with the verified content of the update at index of a manifest. Calls may
// be concurrent, but each one may wait for those with lower indexes.
type blobReader func(ctx context.Context, index int, blob []byte) error

// readBlobs calls auditBlobs with the reader of the blobs of manifest. A continuous archive keeps
// them in one pack, which is written only if auditBlobs succeeds.
func (s *source) readBlobs(ctx context.Context, manifest *protocol.Manifest, blobSize int,
	auditBlobs func(blobReader) error,
) error {
	fetchBlob := func(ctx context.Context, index int, blob []byte) error {
		return s.fetchBlob(ctx, manifest.Round, &manifest.Updates[index], blob)
	}
	path := archive.FormatPackPath(manifest.Round)
	switch {
	case !s.isContinuous || len(manifest.Updates) == 0:
		return auditBlobs(fetchBlob)
	case s.isArchive:
		body, err := s.client.OpenStream(ctx, path)
		if err != nil {
			return location{manifest.Round, manifest.CutoffHeight}.wrapFetchError("blobs", err)
		}
		defer body.Close()
		return auditBlobs(newPackReader(path, body, manifest))
	default:
		size := int64(len(manifest.Updates)) * int64(blobSize)
		return s.archive.storage.WriteParts(path, size, func(pack io.WriterAt) error {
			return auditBlobs(func(ctx context.Context, index int, blob []byte) error {
				if err := fetchBlob(ctx, index, blob); err != nil {
					return err
				}
				_, err := pack.WriteAt(blob, int64(index)*int64(len(blob)))
				return err
			})
		})
	}
}

// newPackReader returns the reader of the pack at path, whose content is body.
func newPackReader(path string, body io.Reader, manifest *protocol.Manifest) blobReader {
	isRead := make([]chan struct{}, len(manifest.Updates)+1) // Element i is closed once i blobs are read.
	for index := range isRead {
		isRead[index] = make(chan struct{})
	}
	close(isRead[0])
	return func(ctx context.Context, index int, blob []byte) error {
		rest := body
		if file, isLocal := body.(io.ReaderAt); isLocal {
			rest = io.NewSectionReader(file, int64(index)*int64(len(blob)), int64(len(blob))+1)
		} else {
			select { // Not every static server supports ranges, so a response is read in order.
			case <-isRead[index]:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if size, err := io.ReadFull(rest, blob); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("%w: %s is truncated: blob %d has %d of %d bytes", client.ErrUnavailable, path, index,
				size, len(blob))
		} else if err != nil {
			return fmt.Errorf("%w: read %s: %w", client.ErrUnavailable, path, err)
		}
		close(isRead[index+1])
		if actual, expected := protocol.HashBytes(blob), manifest.Updates[index].Blob; actual != expected {
			return fmt.Errorf("%w: blob %d of %s has hash %s, expected %s", client.ErrVerification, index, path, actual, expected)
		}
		if index == len(manifest.Updates)-1 {
			if _, err := io.ReadFull(rest, make([]byte, 1)); err == nil {
				return fmt.Errorf("%w: %s does not end after its last blob", client.ErrVerification, path)
			} else if !errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: read %s: %w", client.ErrUnavailable, path, err)
			}
		}
		return nil
	}
}
