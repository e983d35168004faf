package history

import (
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const emptyMap = "\xa0"

// extension is the encoded map that ends a structure in version 2, or "" if it is absent.
type extension string

func (e extension) MarshalCBOR() ([]byte, error) { return []byte(cmp.Or(e, emptyMap)), nil }

func (e *extension) UnmarshalCBOR(data []byte) error {
	if *e = extension(data); *e == emptyMap {
		*e = ""
	}
	return nil
}

// getField returns the field of e with key, or the zero value if it is absent or has another type.
func getField[T any](e extension, key int) (value T) {
	var fields map[int]cbor.RawMessage
	if cbor.Unmarshal([]byte(e), &fields) == nil {
		_ = cbor.Unmarshal(fields[key], &value)
	}
	return value
}

func encodeExtensible(structure any, e extension) ([]byte, error) {
	data := encode(structure)
	if e == "" {
		data[0]--
		data = data[:len(data)-1]
	}
	return data, nil
}

func decodeExtensible(data []byte, structure any, baseFieldCount byte) error {
	if data[0] == 0x80+baseFieldCount {
		data = slices.Concat(data, []byte(emptyMap))
		data[0]++
	}
	return cbor.Unmarshal(data, structure)
}

type plainEnvelope envelope

func (v envelope) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainEnvelope(v), v.Extension)
}

func (v *envelope) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainEnvelope)(v), 5)
}

type plainCommittedUpdate committedUpdate

func (v committedUpdate) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainCommittedUpdate(v), v.Extension)
}

func (v *committedUpdate) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainCommittedUpdate)(v), 5)
}

type plainState state

func (v state) MarshalCBOR() ([]byte, error) { return encodeExtensible(plainState(v), v.Extension) }

func (v *state) UnmarshalCBOR(data []byte) error { return decodeExtensible(data, (*plainState)(v), 11) }

type plainSummary summary

func (v summary) MarshalCBOR() ([]byte, error) { return encodeExtensible(plainSummary(v), v.Extension) }

func (v *summary) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainSummary)(v), 17)
}

type plainParameters parameters

func (v parameters) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainParameters(v), v.Extension)
}

func (v *parameters) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainParameters)(v), 13)
}

type plainTensorSpec tensorSpec

func (v tensorSpec) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainTensorSpec(v), v.Extension)
}

func (v *tensorSpec) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainTensorSpec)(v), 5)
}

type plainGroupSpec groupSpec

func (v groupSpec) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainGroupSpec(v), v.Extension)
}

func (v *groupSpec) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainGroupSpec)(v), 2)
}

type plainSchema schema

func (v schema) MarshalCBOR() ([]byte, error) { return encodeExtensible(plainSchema(v), v.Extension) }

func (v *schema) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainSchema)(v), 2)
}

type plainProposal proposal

func (v proposal) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainProposal(v), v.Extension)
}

func (v *proposal) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainProposal)(v), 4)
}

type plainRelease release

func (v release) MarshalCBOR() ([]byte, error) { return encodeExtensible(plainRelease(v), v.Extension) }

func (v *release) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainRelease)(v), 9)
}

type plainManifest manifest

func (v manifest) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainManifest(v), v.Extension)
}

func (v *manifest) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainManifest)(v), 10)
}

type plainModelStatement modelStatement

func (v modelStatement) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainModelStatement(v), v.Extension)
}

func (v *modelStatement) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainModelStatement)(v), 3)
}
