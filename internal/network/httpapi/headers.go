package httpapi

import (
	"encoding/base64"

	"github.com/ciderlane/fedledger/protocol"
)

// HeaderSampledUnit holds a protocol.DownloadAuthorization.
const HeaderSampledUnit = "Fedledger-Sampled-Unit"

// HeaderNoticeRequest holds a notice.Request.
const HeaderNoticeRequest = "Fedledger-Notice"

// HeaderSoftware holds the protocol.Software of a validator in a response of PathFeed.
const HeaderSoftware = "Fedledger-Software"

// HeaderDamagedDatabases holds the number of damaged ledger databases of a validator in a response
// of PathFeed. The response ends when that number changes.
const HeaderDamagedDatabases = "Fedledger-Damaged-Databases"

// HeaderIgnoredClockStep holds the milliseconds of a clock step that a validator ignores, in a response of
// PathValidatorReadiness.
const HeaderIgnoredClockStep = "Fedledger-Ignored-Clock-Step"

// FormatHeaderValue returns the canonical encoding of value in unpadded base64url.
func FormatHeaderValue(value any) string {
	return base64.RawURLEncoding.EncodeToString(protocol.Encode(value))
}

// ParseHeaderValue decodes text, a result of FormatHeaderValue in the header name.
func ParseHeaderValue[T any](name, text string) (*T, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, "header %s must be unpadded base64url", name)
	}
	return protocol.Decode[T](data)
}

// Transfers in segments; see protocol.SegmentChain.
const (
	// QuerySegment makes a model path serve the frames from that index, with HeaderContentSize.
	// QuerySegmentCount limits their number.
	QuerySegment      = "segment"
	QuerySegmentCount = "segment_count"
	HeaderContentSize = "Fedledger-Content-Size"
	// HeaderProgress holds an UploadProgress, in an interim response with StatusProgress.
	HeaderProgress = "Fedledger-Progress"
	StatusProgress = 102
	// HeaderWitnesses holds the protocol.DepotSet that has a part of an upload.
	HeaderWitnesses = "Fedledger-Witnesses"
)

// UploadProgress tells a sender what the receiver holds. The first one permits it to send.
type UploadProgress struct {
	_            struct{} `cbor:",toarray"`
	SegmentCount uint32
	// Proofs holds those that are new since the previous UploadProgress.
	Proofs []protocol.ProgressProof
}
