// Package testupload builds the upload requests of a unit that waits for no report of the store.
package testupload

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// BuildFrames returns the frames of all segments of blob.
func BuildFrames(blob []byte) (frames [][]byte) {
	content := bytes.NewReader(blob)
	chain, _ := protocol.ComputeSegmentChain(content, len(blob)) // It fails only with its reader, as does BuildFrame.
	for segmentIndex := range chain.CountVerified() {
		frame, _ := chain.BuildFrame(new([protocol.MaxSegmentFrameSize]byte), content, segmentIndex)
		frames = append(frames, frame)
	}
	return frames
}

// BuildBody returns the body that has the segments of blob from startIndex to before endIndex.
func BuildBody(blob []byte, startIndex, endIndex int) (body []byte) {
	for offset, frame := range BuildFrames(blob)[startIndex:endIndex] {
		body = append(binary.BigEndian.AppendUint32(body, uint32(startIndex+offset)), frame...)
	}
	return body
}

// BuildRequest returns the request that uploads all of blob.
func BuildRequest(authorization protocol.UploadAuthorization, blob []byte) httpclient.Request {
	return httpclient.Request{
		Method: http.MethodPut, Path: httpapi.FormatUploadPath(&authorization.Envelope.Envelope),
		Header: http.Header{
			httpapi.HeaderAuthorization: {httpapi.FormatAuthorization(&authorization)},
			httpapi.HeaderUploadLength:  {strconv.Itoa(len(blob))},
		},
		Body: bytes.NewReader(BuildBody(blob, 0, protocol.CountSegments(len(blob)))),
	}
}
