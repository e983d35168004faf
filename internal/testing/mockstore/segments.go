package mockstore

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// segmentUpload is a blob whose segments reach every store as soon as they reach one.
type segmentUpload struct {
	mutex sync.Mutex
	chain protocol.SegmentChain
	blob  []byte
}

// receiveSegments returns the complete blob of envelope.
func (s *Store) receiveSegments(writer http.ResponseWriter, request *http.Request, envelope *protocol.Envelope, blobSize int) ([]byte, error) {
	if length := request.Header.Get(httpapi.HeaderUploadLength); length != strconv.Itoa(blobSize) {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "upload length is %s, expected %d", length, blobSize)
	}
	history := s.history.Load()
	stored, _ := history.segmentUploads.LoadOrStore(envelope.Blob, &segmentUpload{chain: protocol.NewSegmentChain(envelope.Blob, blobSize), blob: make([]byte, blobSize)})
	upload, segmentCount := stored.(*segmentUpload), 0
	receiveFrame := func(segmentIndex int, frame []byte) error {
		upload.mutex.Lock()
		defer upload.mutex.Unlock()
		if segmentIndex == upload.chain.CountVerified() {
			segment, offset, err := upload.chain.AddFrame(frame)
			if err != nil {
				return err
			}
			copy(upload.blob[offset:], segment)
		}
		segmentCount = upload.chain.CountVerified()
		progress := &httpapi.UploadProgress{SegmentCount: uint32(segmentCount)}
		for depotIndex, key := range history.StoreKeys {
			progress.Proofs = append(progress.Proofs, protocol.SignProgress(history.Network.ID, key, depotIndex, envelope, segmentCount))
		}
		httpserver.WriteProgress(writer, progress)
		return nil
	}
	err := cmp.Or(receiveFrame(-1, nil), httpserver.ReadSegments(request.Body, blobSize, func(segmentIndex int, frame []byte) error {
		_, segmentSize := protocol.LocateSegment(blobSize, segmentIndex)
		s.UploadedBytes.Add(int64(segmentSize))
		return receiveFrame(segmentIndex, frame)
	}))
	if err == nil && segmentCount < protocol.CountSegments(blobSize) {
		err = protocol.Errorf(protocol.CodeTruncated, "upload has %d segments", segmentCount)
	}
	return upload.blob, err
}
