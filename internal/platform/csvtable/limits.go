package csvtable

const (
	// MaxFileSize limits a file that a caller holds in memory.
	// It fits maxRowCount keys with the longest names.
	MaxFileSize = 256 << 20
	// maxRowCount limits the rows of VisitRows, for each of which a caller keeps some memory.
	maxRowCount = 1 << 20
	// maxHeaderLine is the last line on which the header may be, below titles and comments.
	maxHeaderLine = 50
	// maxHeaderOffset limits the bytes that are read in search of the header.
	maxHeaderOffset = 4 << 20
	// maxLineSize limits a line, and with it the number of fields of a record.
	maxLineSize = 64 << 10
	// maxRecordLineCount limits the lines of a record whose quoted fields hold line breaks.
	maxRecordLineCount = 16
	// readSize is the number of bytes that are read and decoded at once.
	readSize = 32 << 10
)
