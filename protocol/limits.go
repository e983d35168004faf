package protocol

// Depots. Committee has the thresholds.
const (
	// MinDepotCount is the smallest committee that tolerates a Byzantine depot.
	MinDepotCount = 4
	// MaxDepotCount is the number of depot slots, which sizes the arrays that are indexed by depot.
	MaxDepotCount = 16
	// DefaultDepotCount is the number of depots in a network that does not choose one, and in any before version 5.
	DefaultDepotCount = 7
)

// Update format.
const (
	// ChunkLength is the number of values that share one multiplier in EncodingInt8.
	ChunkLength = 256
	// ChunkSize is the encoded size of such a chunk: a little-endian uint16 multiplier
	// followed by ChunkLength int8 values.
	ChunkSize = 2 + ChunkLength
	// StepsPerBound is a group's l2_bound divided by its quantization step.
	StepsPerBound = 65536
	// MaxSquaredNorm is the largest squared norm, in steps, of an in-bound group.
	MaxSquaredNorm uint64 = StepsPerBound * StepsPerBound
	// MaxExactElementCount is the size up to which the 8-bit copy holds every tensor exactly. Biases
	// and normalization parameters are small and sensitive to rounding.
	MaxExactElementCount = 1024
	// MaxLookupRowCount is the number of rows of a lookup table over which the coordinate limit
	// spreads the bound. See journal/lookup-tables.md.
	MaxLookupRowCount = 256
	// MaxSampleSize is the number of in-bound updates that cannot overflow an int32 sum.
	MaxSampleSize = 32767
)

// Limits on decoded values.
const (
	// MaxNestingDepth limits the nesting of CBOR arrays and maps.
	MaxNestingDepth = 16
	// MaxArrayLength limits every CBOR array outside the unit registry.
	MaxArrayLength = MaxSampleSize + 1
	// MaxMapLength limits every CBOR map.
	MaxMapLength = 23
	// maxPreallocatedFrameSize limits the memory of a frame before its bytes arrive.
	maxPreallocatedFrameSize = 64 << 10
	// MaxBlockEntries limits the entries of one block.
	MaxBlockEntries = 2048
	// MaxBlockEntriesSize limits the total encoded size of the entries of one block.
	MaxBlockEntriesSize = 2 << 20
	// MaxBlockSize limits an encoded block with its header and certificates.
	MaxBlockSize = MaxBlockEntriesSize + 64<<10
	// MaxProposalSize limits an encoded signed proposal.
	MaxProposalSize = 1 << 20
	// MaxObjectSize limits a ledger object. The unit registry is the largest.
	MaxObjectSize = 192 << 20
	// MaxGenesisSize limits the genesis file.
	MaxGenesisSize = 256 << 20
	// MaxGenesisValueSize limits each unit of the genesis file, and each of its other fields.
	MaxGenesisValueSize = 8 << 20
	// MaxJSONValueCount limits the values of any other JSON file.
	MaxJSONValueCount = 1 << 20
	// maxJSONScalarSize limits a string or number with its name: an escaped trainer_config fits.
	maxJSONScalarSize = 8 * MaxTrainerConfigSize
	// maxQuotedErrorLength limits a message of the JSON decoder, which may quote its input.
	maxQuotedErrorLength = 300
	// MaxLogSize limits the size of a checkpoint, below the range in which the Merkle
	// proof library does not terminate.
	MaxLogSize = 1 << 48
	// MaxTime is the last millisecond of the year 9999, the limit of a block time.
	MaxTime Timestamp = 253402300799999
)

// Limits on membership and configuration.
const (
	// MaxUnitCount limits the active and waiting units together. Before version 3, it includes the revoked ones.
	MaxUnitCount = 1 << 20
	// MaxRegistrySize limits, from version 3, the sum of Unit.GetSize over the active, waiting and
	// revoked units. It fits MaxUnitCount of the longest names, or 3.2 million pseudonyms.
	MaxRegistrySize = 190 << 20
	// unitOverheadSize is the largest size of an encoded Unit without the bytes of its name.
	unitOverheadSize = 37
	// MaxUnpagedUnitCount is the largest UnitRegistry that is one ledger object in version 3.
	MaxUnpagedUnitCount = 1 << 16
	// MaxUnitsPerProposal limits one enrollment or revocation batch, and the waiting units.
	MaxUnitsPerProposal = 5000
	// MaxStoresPerDepot limits the stores of one depot.
	MaxStoresPerDepot = 16
	// MaxDelegateCount limits the delegate keys, including withdrawn ones.
	MaxDelegateCount = 256
	// MaxEndpointChangesPerRound limits how often one operator key changes the roster.
	MaxEndpointChangesPerRound = 8
	// MaxNameSize limits the UTF-8 bytes of a network, depot, store, group or stop name.
	MaxNameSize = 128
	// MaxAddressSize limits a host:port address.
	MaxAddressSize = 260
	// MaxTensorNameSize limits the UTF-8 bytes of a tensor name.
	MaxTensorNameSize = 256
	// MaxTensorCount limits the tensors of a schema.
	MaxTensorCount = 2048
	// MaxTensorRank limits the dimensions of a tensor.
	MaxTensorRank = 8
	// MaxGroupCount limits the tensor groups of a schema.
	MaxGroupCount = 16
	// MaxParameterCount limits the elements of all tensors of a schema. An I64 element counts twice,
	// so that the size of every model file fits a 32-bit int.
	MaxParameterCount = 1 << 28
	// MaxSecondMomentCount limits the weights of adam and yogi, whose state then fits MaxModelFileSize.
	MaxSecondMomentCount = MaxParameterCount / 2
	// maxVersion4ParameterCount is MaxParameterCount before version 5, in which every element counts once.
	maxVersion4ParameterCount = 1 << 26
	// MaxModelFileSize limits a model, its 8-bit copy and its optimizer state.
	MaxModelFileSize = 4*MaxParameterCount + 4<<20
	// MaxTrainerConfigSize limits the trainer configuration.
	MaxTrainerConfigSize = 16 << 10
	// MaxReplayWindow limits replay_window, which bounds the memory of a validator.
	MaxReplayWindow = 2016
)

// Limits on tasks.
const (
	// MaxTaskCount limits the tasks that are not removed, including DefaultTask.
	MaxTaskCount = 16
	// MaxTaskDirectoryLength limits all tasks that a network ever has. Each adds 34 bytes to TaskStates.
	MaxTaskDirectoryLength = 1024
	// MaxTaskListLength limits a list of eligible units, which must fit one proposal.
	MaxTaskListLength = 25000
	// BucketCount is the number of values of PublicKey.GetBucket.
	BucketCount = 1 << 16
	// MaxMetricCount limits the metrics of a task.
	MaxMetricCount = 16
	// MaxRoundInterval limits round_interval.
	MaxRoundInterval = 100000
)
