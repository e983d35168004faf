package protocol

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A structure gains fields after version 1 through its last field, an embedded extension. The
// extension is a map with integer keys that omits zero values, and the structure's array omits an
// empty map, so a version 1 value has the same encoding in every version. In JSON, its fields
// stand beside the others. Every field of an extension has these tags:
//
//	`cbor:"1,keyasint,omitempty,omitzero" json:"name,omitzero"`

// First bytes of a CBOR array and map, to which a length below 24 is added.
const (
	cborArrayType = 0x80
	cborEmptyMap  = 0xa0
)

// encodeExtensible encodes structure, which has a blank field, fewer than 23 others, and an extension.
// It encodes each field once: extensible structures nest, so a second pass would cost 2^depth. The
// CBOR library's omitzero would keep a zero structure that is encoded as an array.
func encodeExtensible(structure any) ([]byte, error) {
	baseFields := reflect.ValueOf(structure).Elem()
	extensionFields := baseFields.Field(baseFields.NumField() - 1)
	buffer := bytes.NewBuffer(make([]byte, 0, baseFields.Type().Size()))
	buffer.WriteByte(cborArrayType + byte(baseFields.NumField()-2))
	var err error
	appendValue := func(value any) { err = cmp.Or(err, encodingMode.MarshalToBuffer(value, buffer)) }
	for index := 1; index < baseFields.NumField()-1; index++ {
		appendValue(baseFields.Field(index).Addr().Interface())
	}
	mapOffset := buffer.Len()
	for _, field := range listExtensionFields(extensionFields.Type()) {
		value := extensionFields.Field(field.index)
		if value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0 {
			continue
		}
		if buffer.Len() == mapOffset {
			buffer.WriteByte(cborEmptyMap)
			buffer.Bytes()[0]++
		}
		buffer.Bytes()[mapOffset]++
		appendValue(field.key)
		appendValue(value.Addr().Interface())
	}
	return buffer.Bytes(), err
}

type extensionField struct{ index, key int }

// extensionLayouts maps a reflect.Type to the result of listExtensionFields.
var extensionLayouts sync.Map

// listExtensionFields returns the fields of extension, of which there are fewer than 24, by ascending key.
func listExtensionFields(extension reflect.Type) []extensionField {
	if cached, isCached := extensionLayouts.Load(extension); isCached {
		return cached.([]extensionField)
	}
	fields := make([]extensionField, extension.NumField())
	for index := range fields {
		keyText, _, _ := strings.Cut(extension.Field(index).Tag.Get("cbor"), ",")
		key, _ := strconv.Atoi(keyText) // A test checks the tags.
		fields[index] = extensionField{index: index, key: key}
	}
	slices.SortFunc(fields, func(a, b extensionField) int { return a.key - b.key })
	extensionLayouts.Store(extension, fields)
	return fields
}

// decodeExtensible decodes a structure with the fields that encodeExtensible expects.
func decodeExtensible[T any](data []byte, structure *T) error {
	if data[0] == cborArrayType+byte(reflect.TypeFor[T]().NumField()-2) {
		data = slices.Concat(data, []byte{cborEmptyMap})
		data[0]++
	}
	return decodingMode.Unmarshal(data, structure)
}

// The plain types lack UnmarshalCBOR, so the library decodes their fields.
type (
	plainEnvelope        Envelope
	plainCommittedUpdate CommittedUpdate
	plainState           State
	plainSummary         Summary
	plainParameters      Parameters
	plainTensorSpec      TensorSpec
	plainGroupSpec       GroupSpec
	plainProposal        Proposal
	plainGovernance      Governance
	plainTransition      Transition
	plainRelease         Release
	plainVoidRange       VoidRange
	plainModelHashes     ModelHashes
	plainSignedProposal  SignedProposal
	plainUnitReport      UnitReport
	plainReceiptResponse ReceiptResponse
	plainManifest        Manifest
	plainModelStatement  ModelStatement
)

// MarshalCBOR implements cbor.Marshaler.
func (e *Envelope) MarshalCBOR() ([]byte, error) { return encodeExtensible(e) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *Envelope) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainEnvelope)(e))
}

// MarshalCBOR implements cbor.Marshaler.
func (u *CommittedUpdate) MarshalCBOR() ([]byte, error) { return encodeExtensible(u) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (u *CommittedUpdate) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainCommittedUpdate)(u))
}

// MarshalCBOR implements cbor.Marshaler. It returns the bytes of encodeExtensible, but uses the pooled buffer of the
// library, which has already grown to the size of a manifest.
func (m *Manifest) MarshalCBOR() ([]byte, error) {
	data, err := encodingMode.Marshal((*plainManifest)(m))
	if err == nil && m.ManifestExtension == (ManifestExtension{}) {
		data[0]--
		data = data[:len(data)-1]
	}
	return data, err
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *Manifest) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainManifest)(m))
}

// MarshalCBOR implements cbor.Marshaler.
func (s *ModelStatement) MarshalCBOR() ([]byte, error) { return encodeExtensible(s) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *ModelStatement) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainModelStatement)(s))
}

// MarshalCBOR implements cbor.Marshaler.
func (s *State) MarshalCBOR() ([]byte, error) { return encodeExtensible(s) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *State) UnmarshalCBOR(data []byte) error { return decodeExtensible(data, (*plainState)(s)) }

// MarshalCBOR implements cbor.Marshaler.
func (s *Summary) MarshalCBOR() ([]byte, error) { return encodeExtensible(s) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Summary) UnmarshalCBOR(data []byte) error { return decodeExtensible(data, (*plainSummary)(s)) }

// MarshalCBOR implements cbor.Marshaler.
func (p *Parameters) MarshalCBOR() ([]byte, error) { return encodeExtensible(p) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Parameters) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainParameters)(p))
}

// MarshalCBOR implements cbor.Marshaler.
func (t *TensorSpec) MarshalCBOR() ([]byte, error) { return encodeExtensible(t) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (t *TensorSpec) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainTensorSpec)(t))
}

// MarshalCBOR implements cbor.Marshaler.
func (g *GroupSpec) MarshalCBOR() ([]byte, error) { return encodeExtensible(g) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (g *GroupSpec) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainGroupSpec)(g))
}

// MarshalCBOR implements cbor.Marshaler.
func (p *Proposal) MarshalCBOR() ([]byte, error) { return encodeExtensible(p) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Proposal) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainProposal)(p))
}

// MarshalCBOR implements cbor.Marshaler.
func (g *Governance) MarshalCBOR() ([]byte, error) { return encodeExtensible(g) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (g *Governance) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainGovernance)(g))
}

// MarshalCBOR implements cbor.Marshaler.
func (t *Transition) MarshalCBOR() ([]byte, error) { return encodeExtensible(t) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (t *Transition) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainTransition)(t))
}

// MarshalCBOR implements cbor.Marshaler.
func (r *Release) MarshalCBOR() ([]byte, error) { return encodeExtensible(r) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Release) UnmarshalCBOR(data []byte) error { return decodeExtensible(data, (*plainRelease)(r)) }

// MarshalCBOR implements cbor.Marshaler.
func (v *VoidRange) MarshalCBOR() ([]byte, error) { return encodeExtensible(v) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (v *VoidRange) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainVoidRange)(v))
}

// MarshalCBOR implements cbor.Marshaler.
func (m *ModelHashes) MarshalCBOR() ([]byte, error) { return encodeExtensible(m) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *ModelHashes) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainModelHashes)(m))
}

// MarshalCBOR implements cbor.Marshaler.
func (s *SignedProposal) MarshalCBOR() ([]byte, error) { return encodeExtensible(s) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *SignedProposal) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainSignedProposal)(s))
}

// MarshalCBOR implements cbor.Marshaler.
func (r *UnitReport) MarshalCBOR() ([]byte, error) { return encodeExtensible(r) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *UnitReport) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainUnitReport)(r))
}

// MarshalCBOR implements cbor.Marshaler.
func (r *ReceiptResponse) MarshalCBOR() ([]byte, error) { return encodeExtensible(r) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ReceiptResponse) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainReceiptResponse)(r))
}
