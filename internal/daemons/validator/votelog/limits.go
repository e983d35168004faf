package votelog

// compactionSize is the file size above which the first write of a new height replaces the
// file. That costs a second fsync, so it should be rare.
const compactionSize = 4 << 20
