package blobfiles

// DefaultReserveBytes is the disk space that blobs leave free for the ledger and the
// models: at full size, about 25 rounds of both.
const DefaultReserveBytes = 512 << 20
