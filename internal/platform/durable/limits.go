package durable

const (
	// maxLinkCount limits a chain of symbolic links, as Linux does.
	maxLinkCount = 40
	// maxMarkerSize limits the marker of a data directory, which has about 140 bytes.
	maxMarkerSize = 4 << 10
)
