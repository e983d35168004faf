package csvtable

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// lineReader decodes a file to UTF-8 lines that end in "\n", and enforces the size limits.
type lineReader struct {
	file    *io.LimitedReader
	scanner *bufio.Scanner
	// line is the number of the last scanned line, and unread the part that Read has not returned.
	line   int
	unread []byte
	// recordSize counts the bytes outside comments since the caller reset it.
	recordSize int
}

var errRecordTooLarge = fmt.Errorf("row has more than %d bytes; a quote may not be closed", maxRecordSize)

func newLineReader(reader io.Reader) *lineReader {
	file := &io.LimitedReader{R: reader, N: MaxFileSize + 1}
	scanner := bufio.NewScanner(transform.NewReader(file, encoding.BOMOverride(encoding.UTF8.NewDecoder())))
	scanner.Buffer(nil, maxLineSize)
	scanner.Split(splitLine)
	return &lineReader{file: file, scanner: scanner}
}

// splitLine is a bufio.SplitFunc for the line endings CR CR LF, CR LF, CR and LF.
func splitLine(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	const longestEnding = "\r\r\n"
	end := bytes.IndexAny(data, "\r\n")
	switch {
	case end < 0 && isAtEOF && len(data) > 0:
		return len(data), data, nil
	case end < 0 || !isAtEOF && data[end] == '\r' && len(data)-end < len(longestEnding):
		return 0, nil, nil
	}
	for _, ending := range []string{longestEnding, "\r\n"} {
		if bytes.HasPrefix(data[end:], []byte(ending)) {
			return end + len(ending), data[:end], nil
		}
	}
	return end + 1, data[:end], nil
}

// readLine returns the next line without its ending, valid until the next call, or io.EOF.
func (r *lineReader) readLine() ([]byte, error) {
	hasLine := r.scanner.Scan()
	switch err := r.scanner.Err(); {
	case r.file.N == 0:
		return nil, fmt.Errorf("file has more than %d bytes", MaxFileSize)
	case errors.Is(err, bufio.ErrTooLong):
		return nil, NewLineError(r.line+1, "line has more than %d bytes", maxLineSize)
	case err != nil:
		return nil, err
	case !hasLine:
		return nil, io.EOF
	}
	r.line++
	return r.scanner.Bytes(), nil
}

// Read returns at most one line, so a csv.Reader never reads beyond its current record.
func (r *lineReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		line, err := r.readLine()
		if err != nil {
			return 0, err
		}
		if !bytes.HasPrefix(line, []byte{commentPrefix}) {
			r.recordSize += len(line)
		}
		if r.recordSize > maxRecordSize {
			return 0, errRecordTooLarge
		}
		r.unread = append(append(r.unread, line...), '\n')
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[:copy(r.unread, r.unread[size:])]
	return size, nil
}
