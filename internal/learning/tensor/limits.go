package tensor

import "github.com/ciderlane/fedledger/protocol"

// The limits on the tensors, ranks and elements of a model are in package protocol.
const (
	// maxHeaderSize limits the JSON header of a safetensors file, as the safetensors library does.
	maxHeaderSize = 100_000_000
	// maxEntrySize limits the name and the JSON value of one tensor in the header.
	maxEntrySize = 4 << 10
	// maxInlineFrozenSize is the size, as F32 and I64, up to which frozen tensors stay in the model file. Masks and
	// position indexes then need no second file, and no trainer that reads one.
	maxInlineFrozenSize = 1 << 20
)

// fileLimits limits the tensors of one file, and their elements together.
type fileLimits struct{ tensorCount, parameterCount int64 }

var (
	modelLimits = fileLimits{protocol.MaxTensorCount, protocol.MaxParameterCount}
	// checkpointLimits admits a model beside a frozen base with two elements per byte.
	checkpointLimits = fileLimits{1 << 16, protocol.MaxParameterCount + 2*protocol.MaxFrozenBaseSize}
)
