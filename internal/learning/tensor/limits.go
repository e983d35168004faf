package tensor

// The limits on tensors, ranks and elements are in package protocol.
const (
	// maxHeaderSize limits the JSON header of a safetensors file, as the safetensors library does.
	maxHeaderSize = 100_000_000
	// maxEntrySize limits the name and the JSON value of one tensor in the header.
	maxEntrySize = 4 << 10
)
