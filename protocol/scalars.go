package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

// HashBytes returns the SHA-256 digest of data.
func HashBytes(data []byte) Hash { return sha256.Sum256(data) }

// HashReader returns the SHA-256 digest of the rest of reader, or zero with an error.
func HashReader(reader io.Reader) (Hash, error) {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, reader); err != nil {
		return Hash{}, err
	}
	return Hash(hasher.Sum(nil)), nil
}

// HashValue returns the SHA-256 digest of the canonical encoding of value.
func HashValue(value any) Hash { return HashBytes(Encode(value)) }

// HashLeaf returns the RFC 6962 leaf hash of data.
func HashLeaf(data []byte) Hash { return HashBytes(append([]byte{0}, data...)) }

// CheckHash returns an error with CodeHashMismatch, which names description, unless actual is expected.
func CheckHash(description string, actual, expected Hash) error {
	if actual != expected {
		return Errorf(CodeHashMismatch, "%s has hash %s, expected %s", description, actual, expected)
	}
	return nil
}

// ParseHash parses 64 hexadecimal digits.
func ParseHash(text string) (hash Hash, err error) {
	err = hash.UnmarshalText([]byte(text))
	return hash, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Compare orders hashes as big-endian integers.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// MarshalBinary implements encoding.BinaryMarshaler. Without it, the CBOR encoder produces
// the same byte string, but copies each byte by reflection. The result aliases h, which saves
// an allocation.
func (h *Hash) MarshalBinary() ([]byte, error) { return h[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Hash) UnmarshalBinary(data []byte) error { return copyFixedBytes(h[:], data) }

func copyFixedBytes(destination, data []byte) error {
	if len(data) != len(destination) {
		return Errorf(CodeMalformed, "byte string has %d bytes, expected %d", len(data), len(destination))
	}
	copy(destination, data)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

func decodeHex(destination, text []byte, typeName string) error {
	if len(text) != 2*len(destination) {
		return Errorf(CodeMalformed, "%s has %d characters, expected %d hexadecimal digits",
			typeName, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return Errorf(CodeMalformed, "%s is not hexadecimal: %v", typeName, err)
	}
	return nil
}

// Float32 is the bit pattern of an IEEE 754 binary32 number. It is an unsigned
// integer in CBOR and a decimal number in JSON.
type Float32 uint32

// NewFloat32 returns the bit pattern of value.
func NewFloat32(value float32) Float32 { return Float32(math.Float32bits(value)) }

// ToFloat returns the number that f represents.
func (f Float32) ToFloat() float32 { return math.Float32frombits(uint32(f)) }

// IsFinite reports whether f is neither an infinity nor NaN.
func (f Float32) IsFinite() bool { return f>>23&0xff != 0xff }

func (f Float32) String() string { return strconv.FormatFloat(float64(f.ToFloat()), 'g', -1, 32) }

// MarshalJSON implements json.Marshaler.
func (f Float32) MarshalJSON() ([]byte, error) { return json.Marshal(f.ToFloat()) }

// UnmarshalJSON implements json.Unmarshaler.
func (f *Float32) UnmarshalJSON(data []byte) error {
	var value float32
	err := json.Unmarshal(data, &value)
	*f = NewFloat32(value)
	return err
}

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp int64

// NewTimestamp truncates value to milliseconds.
func NewTimestamp(value time.Time) Timestamp { return Timestamp(value.UnixMilli()) }

// ToTime converts t to a time in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t + duration.
func (t Timestamp) Add(duration Milliseconds) Timestamp { return t + Timestamp(duration) }

// Milliseconds is a duration.
type Milliseconds int64

// NewMilliseconds truncates duration to milliseconds.
func NewMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Milliseconds())
}

// ToDuration converts m to a time.Duration.
func (m Milliseconds) ToDuration() time.Duration { return time.Duration(m) * time.Millisecond }

// validateName requires 1 to maxSize bytes of UTF-8 without control characters.
func validateName(field, name string, maxSize int) error {
	if len(name) == 0 || len(name) > maxSize {
		return Errorf(CodeInvalidValue, "%s has %d bytes, expected 1 to %d", field, len(name), maxSize)
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return Errorf(CodeInvalidValue, "%s %q contains a control character or invalid UTF-8", field, name)
	}
	return nil
}
