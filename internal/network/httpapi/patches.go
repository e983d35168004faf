package httpapi

import (
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	// QueryBase, beside QuerySegment, is the hash of an 8-bit copy that the reader has.
	QueryBase = "base"
	// HeaderPatchBase repeats that hash if the response holds patches from it, and not plain frames.
	HeaderPatchBase = "Fedledger-Patch-Base"
)

// FormatPatchPath returns the form of FormatModelPath with QueryBase and QuerySegment that has no query,
// because a cache may ignore that.
func FormatPatchPath(hash, base protocol.Hash, segmentIndex int) string {
	return fmt.Sprintf("%s/patches/%s/%d", FormatModelPath(hash), base, segmentIndex)
}
