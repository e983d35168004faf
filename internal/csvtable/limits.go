package csvtable

const (
	// MaxFileSize limits a file. A year of sensor readings once a minute has about 12 MiB.
	MaxFileSize = 32 << 20
	// maxRowCount limits the rows of a table, for each of which a caller keeps some memory.
	maxRowCount = 1 << 20
	// maxHeaderLine is the last line on which the header may be, below titles and comments.
	maxHeaderLine = 50
	// maxLineSize limits a line, and with it the number of fields of a record.
	maxLineSize = 64 << 10
	// maxRecordSize limits a record whose quoted fields hold line breaks.
	maxRecordSize = 1 << 20
)
