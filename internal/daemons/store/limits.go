package store

// maxPlainConnections limits the plain listener, so that it cannot take the descriptors of
// the TLS listener.
const maxPlainConnections = 2048

// ledgerFloorRatio divides the disk reserve to give the free space below which the mirror stores
// no block. The default of 32 MiB covers the logs and flushes of the memtables, also at a restart.
const ledgerFloorRatio = 16
