package protocol

import (
	"cmp"
	"slices"
)

// Encoding is the form in which a blob holds one tensor group: a sequence of chunks, each a
// little-endian uint16 multiplier followed by one code per element.
type Encoding string

// Encodings. A rotated one holds each chunk after a random rotation, which makes its elements
// normally distributed whatever the update is, so that fixed levels fit them.
const (
	EncodingInt8        Encoding = ""
	EncodingRotated1Bit Encoding = "1bit"
	EncodingRotated2Bit Encoding = "2bit"
)

const (
	// RotatedChunkLength is the number of elements of a chunk of a rotated encoding.
	RotatedChunkLength = 1024
	// minRotatedGroupLength is the size from which a group is rotated by default. Below it, int8
	// costs no more than the headers, handshakes and receipt of a round.
	minRotatedGroupLength = 16 << 10
)

// EncodingNames lists the names of the encodings, for messages.
const EncodingNames = "int8, 2bit, 1bit, 1bit/2, 1bit/4 or 1bit/8"

// ParseEncoding is the inverse of Encoding.String.
func ParseEncoding(name string) (Encoding, error) {
	for _, encoding := range []Encoding{EncodingInt8, EncodingRotated1Bit, EncodingRotated2Bit, EncodingSliced2, EncodingSliced4, EncodingSliced8} {
		if name == encoding.String() {
			return encoding, nil
		}
	}
	return "", Errorf(CodeInvalidValue, "encoding is %q, expected %s", name, EncodingNames)
}

// String returns the name of e in commands and scenarios.
func (e Encoding) String() string { return cmp.Or(string(e), "int8") }

// GetCodeWidth returns the number of bits per element.
func (e Encoding) GetCodeWidth() int {
	switch e {
	case EncodingRotated1Bit, EncodingSliced2, EncodingSliced4, EncodingSliced8:
		return 1
	case EncodingRotated2Bit:
		return 2
	default:
		return 8
	}
}

// IsRotated reports whether e is a rotated encoding.
func (e Encoding) IsRotated() bool { return e.GetCodeWidth() < 8 }

// GetChunkLength returns the number of elements that share one multiplier.
func (e Encoding) GetChunkLength() int {
	if e.IsRotated() {
		return RotatedChunkLength
	}
	return ChunkLength
}

// GetChunkSize returns the size of a chunk in bytes.
func (e Encoding) GetChunkSize() int { return 2 + e.GetSliceLength()*e.GetCodeWidth()/8 }

// validateEncoding keeps statistics and counters in int8: a rotation spreads the error of a large
// element over its whole chunk, which only training corrects.
func (g *GroupSpec) validateEncoding() error {
	switch {
	case g.Encoding == EncodingInt8:
		return nil
	case !g.Encoding.IsRotated():
		return Errorf(CodeInvalidValue, "group %q has encoding %q, expected 2bit, 1bit, 1bit/2, 1bit/4, 1bit/8, or none for int8", g.Name, g.Encoding)
	case !g.HasMomentum:
		return Errorf(CodeInvalidValue, "group %q has encoding %s, but a group without momentum must have int8", g.Name, g.Encoding)
	default:
		return nil
	}
}

// SelectEncodings gives each group with momentum the encoding with name. An empty name selects the
// default: defaultEncoding, or int8 for a small group. See journal/compact-updates.md.
func (s *Schema) SelectEncodings(name string, defaultEncoding Encoding) error {
	encoding, err := ParseEncoding(cmp.Or(name, defaultEncoding.String()))
	if err != nil {
		return err
	}
	s.Groups = s.listInt8Groups()
	for groupIndex, elementCount := range s.CountGroupElements() {
		if group := &s.Groups[groupIndex]; group.HasMomentum && (name != "" || elementCount >= minRotatedGroupLength) {
			group.Encoding = encoding
		}
	}
	return nil
}

func (s *Schema) listInt8Groups() []GroupSpec {
	groups := slices.Clone(s.Groups)
	for groupIndex := range groups {
		groups[groupIndex].Encoding = EncodingInt8
	}
	return groups
}

// HashWithoutEncodings returns a hash that is equal for schemas with the same tensors and groups.
func (s *Schema) HashWithoutEncodings() Hash {
	return HashValue(&Schema{Tensors: s.Tensors, Groups: s.listInt8Groups(), SchemaExtension: s.SchemaExtension})
}

// SetEncoding changes the encoding of the group with the name Group. The model is unchanged.
type SetEncoding struct {
	_        struct{} `cbor:",toarray"`
	Group    string   `json:"group"`
	Encoding Encoding `json:"encoding" version:"2"`
}

func (a *SetEncoding) applyToConfig(config Config) (Config, error) {
	groupIndex := slices.IndexFunc(config.Schema.Groups, func(group GroupSpec) bool { return group.Name == a.Group })
	if groupIndex < 0 {
		return Config{}, Errorf(CodeInvalidValue, "the model has no tensor group %q", a.Group)
	}
	config.Schema.Groups = slices.Clone(config.Schema.Groups)
	config.Schema.Groups[groupIndex].Encoding = a.Encoding
	return config, nil
}
