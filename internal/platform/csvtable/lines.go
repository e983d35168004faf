package csvtable

import (
	"bytes"
	"errors"
	"io"
	"slices"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// textLine is a line without its ending.
type textLine struct {
	// number counts from 1.
	number int
	// text is empty if isTooLong.
	text      string
	isTooLong bool
}

// lineReader decodes a file to UTF-8 lines. Unlike a bufio.Scanner, it continues after a line
// that is too long, and after io.EOF.
type lineReader struct {
	file io.Reader
	// isGrowing holds back a last line that has no ending yet.
	isGrowing bool
	decoder   transform.Transformer
	// undecoded holds the start of an incomplete character.
	undecoded []byte
	// decoded[position:] is not yet split into lines.
	decoded  []byte
	position int
	// isInLongLine tells that the start of the current line was discarded.
	isInLongLine bool
	lineCount    int
	// openEnding is the ending of the latest line, if that was the end of a growing file and may continue.
	openEnding string
	// lookahead holds the lines that peekLine has read and readLine has not returned.
	lookahead []textLine
}

func newLineReader(file io.Reader, isGrowing bool) *lineReader {
	return &lineReader{file: file, isGrowing: isGrowing, decoder: encoding.BOMOverride(encoding.UTF8.NewDecoder()), undecoded: make([]byte, 0, readSize)}
}

// splitLine finds the first line, which ends in CR CR LF, CR LF, CR or LF. advance is zero if
// data holds no complete line.
func splitLine(data []byte, isAtEOF bool) (advance int, line []byte) {
	const longestEnding = "\r\r\n"
	end := bytes.IndexAny(data, "\r\n")
	switch {
	case end < 0 && isAtEOF:
		return len(data), data
	case end < 0 || !isAtEOF && bytes.HasPrefix([]byte("\r\r"), data[end:]):
		return 0, nil
	}
	for _, ending := range []string{longestEnding, "\r\n"} {
		if bytes.HasPrefix(data[end:], []byte(ending)) {
			return end + len(ending), data[:end]
		}
	}
	return end + 1, data[:end]
}

// readLine returns the next line, or io.EOF.
func (r *lineReader) readLine() (textLine, error) {
	if len(r.lookahead) == 0 {
		return r.scanLine()
	}
	line := r.lookahead[0]
	r.lookahead = r.lookahead[1:]
	return line, nil
}

// peekLine returns the line that readLine will return after index others, or io.EOF.
func (r *lineReader) peekLine(index int) (textLine, error) {
	for len(r.lookahead) <= index {
		line, err := r.scanLine()
		if err != nil {
			return textLine{}, err
		}
		r.lookahead = append(r.lookahead, line)
	}
	return r.lookahead[index], nil
}

func (r *lineReader) scanLine() (line textLine, err error) {
	for isAtEOF := false; ; {
		r.skipOpenEnding()
		unread, isLastLine := r.decoded[r.position:], isAtEOF && !r.isGrowing
		if advance, text := splitLine(unread, isLastLine || isAtEOF && bytes.HasSuffix(unread, []byte("\r"))); advance > 0 || isLastLine && r.isInLongLine {
			if r.isGrowing && advance == len(unread) && unread[advance-1] == '\r' {
				r.openEnding = string(unread[len(text):])
			}
			r.position, r.lineCount = r.position+advance, r.lineCount+1
			if line = (textLine{number: r.lineCount, isTooLong: r.isInLongLine || len(text) > maxLineSize}); !line.isTooLong {
				line.text = string(text)
			}
			r.isInLongLine = false
			return line, nil
		}
		if isAtEOF {
			return line, io.EOF
		}
		if text := bytes.TrimRight(unread, "\r"); len(text) > maxLineSize {
			r.position, r.isInLongLine = r.position+len(text), true
		}
		if isAtEOF, err = r.decodeBlock(); err != nil {
			return line, err
		}
	}
}

// skipOpenEnding consumes the bytes that continue openEnding.
func (r *lineReader) skipOpenEnding() {
	for ; r.openEnding != "" && r.position < len(r.decoded); r.position++ {
		switch r.openEnding += string(r.decoded[r.position : r.position+1]); r.openEnding {
		case "\r\r":
		case "\r\n", "\r\r\n":
			r.openEnding = ""
		default:
			r.openEnding = ""
			return
		}
	}
}

func (r *lineReader) decodeBlock() (isAtEOF bool, err error) {
	// An invalid byte becomes a replacement character of three bytes.
	const maxExpansion = 3
	size, err := r.file.Read(r.undecoded[len(r.undecoded):cap(r.undecoded)])
	if isAtEOF = errors.Is(err, io.EOF); err != nil && !isAtEOF {
		return false, err
	}
	source := r.undecoded[:len(r.undecoded)+size]
	decoded := slices.Grow(append(r.decoded[:0], r.decoded[r.position:]...), maxExpansion*len(source))
	decodedSize, sourceSize, err := r.decoder.Transform(decoded[len(decoded):cap(decoded)], source, isAtEOF && !r.isGrowing)
	r.decoded, r.position, r.undecoded = decoded[:len(decoded)+decodedSize], 0, append(source[:0], source[sourceSize:]...)
	if errors.Is(err, transform.ErrShortSrc) {
		err = nil
	}
	return isAtEOF, err
}
