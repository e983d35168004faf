package httpapi

const (
	// QueryBase, beside QuerySegment, is the hash of an 8-bit copy that the reader has.
	QueryBase = "base"
	// HeaderPatchBase repeats that hash if the response holds patches from it, and not plain frames.
	HeaderPatchBase = "Fedledger-Patch-Base"
)
