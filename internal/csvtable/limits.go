package csvtable

const (
	// MaxFileSize limits a file. A year of sensor readings once a minute has about 12 MiB.
	MaxFileSize = 32 << 20
	// maxRowCount limits the rows of a table, which need more memory than their text.
	maxRowCount = 1 << 20
	// maxHeaderLine is the last line on which the header may be, below titles and comments.
	maxHeaderLine = 50
	// maxLineSize limits a line, and with it the number of fields of a record.
	maxLineSize = 64 << 10
)
