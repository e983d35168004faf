package protocol

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"strconv"
)

const byteOrderMark = "\uFEFF"

// DecodeJSON parses a file that holds one JSON value without unknown fields. It refuses more than
// MaxJSONValueCount values, or MaxArrayLength in one array, before it allocates any of them.
func DecodeJSON(data []byte, value any) error {
	if err := checkValueCounts(data); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte(byteOrderMark))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return cmp.Or(checkJSONVersions(data), Errorf(CodeMalformed, "%.*v", maxQuotedErrorLength, err))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Errorf(CodeMalformed, "data follows the JSON value")
	}
	return nil
}

var jsonVersionPattern = regexp.MustCompile(`"version"\s*:\s*(\d{1,9})`)

// checkJSONVersions looks for a later release as the cause of a failure to decode data. No format of
// this release has a version above LatestVersion.
func checkJSONVersions(data []byte) error {
	const maxMatchCount = 16
	for _, match := range jsonVersionPattern.FindAllSubmatch(data, maxMatchCount) {
		if version, _ := strconv.ParseUint(string(match[1]), 10, 64); version > LatestVersion { // Nine digits always parse.
			return CheckVersion("the content", version, LatestVersion)
		}
	}
	return nil
}

// checkValueCounts leaves syntax errors to the decoder. Three bytes, "{},", can decode to a
// structure of a kilobyte, so the size of a file does not bound its memory.
func checkValueCounts(data []byte) error {
	var commaCounts [MaxNestingDepth + 1]int
	depth, valueCount, valueStart, isInString := 0, 0, 0, false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[' || character == '{':
			depth++
			if depth > MaxNestingDepth {
				return Errorf(CodeTooLarge, "JSON has more than %d levels of nesting", MaxNestingDepth)
			}
			commaCounts[depth] = 0
			valueCount, valueStart = valueCount+1, index
		case character == ']' || character == '}':
			depth = max(depth, 1) - 1
		case character == ',':
			commaCounts[depth]++
			if commaCounts[depth] >= MaxArrayLength {
				return Errorf(CodeTooLarge, "JSON array or object has more than %d elements", MaxArrayLength)
			}
			valueCount, valueStart = valueCount+1, index
		}
		if index-valueStart > maxJSONScalarSize {
			return Errorf(CodeTooLarge, "JSON has a string or number of more than %d bytes", maxJSONScalarSize)
		}
		if valueCount > MaxJSONValueCount {
			return Errorf(CodeTooLarge, "JSON has more than %d values", MaxJSONValueCount)
		}
	}
	return nil
}

// newStreamDecoder returns a strict decoder that fails at a value above MaxGenesisValueSize.
func newStreamDecoder(reader io.Reader) *json.Decoder {
	buffered := bufio.NewReader(reader)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark { // The decoder reports a read error.
		_, _ = buffered.Discard(len(prefix)) // The bytes are buffered.
	}
	limiter := &valueLimiter{reader: buffered}
	limiter.decoder = json.NewDecoder(limiter)
	limiter.decoder.DisallowUnknownFields()
	return limiter.decoder
}

// valueLimiter bounds how far decoder reads beyond its last complete token.
type valueLimiter struct {
	reader   io.Reader
	decoder  *json.Decoder
	readSize int64
}

func (l *valueLimiter) Read(buffer []byte) (int, error) {
	remainingSize := l.decoder.InputOffset() + MaxGenesisValueSize - l.readSize
	if remainingSize <= 0 {
		return 0, Errorf(CodeTooLarge, "value is larger than %d bytes", MaxGenesisValueSize)
	}
	size, err := l.reader.Read(buffer[:min(len(buffer), int(remainingSize))])
	l.readSize += int64(size)
	return size, err
}
