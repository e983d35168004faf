package protocol

import (
	"bytes"
	"encoding/binary"
)

// A validator encodes each certificate about ten times, to check, hash, send and store it, so
// certificates and envelopes are encoded and decoded without reflection.

// Major types of CBOR, in the first byte of an item.
const (
	cborUnsignedType = 0x00
	cborBytesType    = 0x40
	cborArrayType    = 0x80
)

// appendHead appends the shortest head with majorType and argument.
func appendHead(data []byte, majorType byte, argument uint64) []byte {
	switch {
	case argument < 24:
		return append(data, majorType|byte(argument))
	case argument < 1<<8:
		return append(data, majorType|24, byte(argument))
	case argument < 1<<16:
		return binary.BigEndian.AppendUint16(append(data, majorType|25), uint16(argument))
	case argument < 1<<32:
		return binary.BigEndian.AppendUint32(append(data, majorType|26), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(data, majorType|27), argument)
	}
}

func appendByteString(data, content []byte) []byte {
	return append(appendHead(data, cborBytesType, uint64(len(content))), content...)
}

// MarshalCBOR implements cbor.Marshaler.
func (e *Envelope) MarshalCBOR() ([]byte, error) { return e.appendCBOR(make([]byte, 0, 128)), nil }

func (e *Envelope) appendCBOR(data []byte) []byte {
	start := len(data)
	data = appendHead(append(data, cborArrayType|5), cborUnsignedType, e.Round)
	for _, content := range [][]byte{e.Unit[:], e.BaseModel[:], e.Blob[:]} {
		data = appendByteString(data, content)
	}
	data = appendHead(data, cborUnsignedType, uint64(e.Loss))
	if e.Score != 0 {
		data[start]++
		data = appendHead(append(data, cborEmptyMap|1, 1), cborUnsignedType, uint64(e.Score))
	}
	return data
}

// MarshalCBOR implements cbor.Marshaler.
func (c *AvailabilityCertificate) MarshalCBOR() ([]byte, error) {
	return c.appendCBOR(make([]byte, 0, typicalCertificateSize)), nil
}

// typicalCertificateSize suffices for five holders and a few groups.
const typicalCertificateSize = 576

func (c *AvailabilityCertificate) encodeAsEntry() []byte {
	return c.appendCBOR(append(make([]byte, 0, typicalCertificateSize), cborEmptyMap|1, 1))
}

// ComputeHash returns HashValue(c) without allocating.
func (c *AvailabilityCertificate) ComputeHash() Hash {
	return HashBytes(c.appendCBOR(make([]byte, 0, typicalCertificateSize)))
}

func (c *AvailabilityCertificate) appendCBOR(data []byte) []byte {
	data = c.Envelope.Envelope.appendCBOR(append(data, cborArrayType|3, cborArrayType|2))
	data = appendByteString(data, c.Envelope.Signature[:])
	data = appendHead(data, cborArrayType, uint64(len(c.SquaredNorms)))
	for _, squaredNorm := range c.SquaredNorms {
		data = appendHead(data, cborUnsignedType, squaredNorm)
	}
	data = appendHead(append(data, cborArrayType|2), cborUnsignedType, uint64(c.Attestations.Signers))
	data = appendHead(data, cborArrayType, uint64(len(c.Attestations.Signatures)))
	for index := range c.Attestations.Signatures {
		data = appendByteString(data, c.Attestations.Signatures[index][:])
	}
	return data
}

type plainCertificate AvailabilityCertificate

// decodeUpdate reports whether data is the canonical encoding of an update entry, and then sets e to it.
func (e *Entry) decodeUpdate(data []byte) bool {
	encoded, isUpdate := bytes.CutPrefix(data, []byte{cborEmptyMap | 1, 1})
	if certificate := new(AvailabilityCertificate); isUpdate && certificate.decodeCanonical(encoded) {
		e.Update = certificate
	}
	return e.Update != nil
}

// UnmarshalCBOR implements cbor.Unmarshaler. The library names the fault of invalid data.
func (c *AvailabilityCertificate) UnmarshalCBOR(data []byte) error {
	if c.decodeCanonical(data) {
		return nil
	}
	*c = AvailabilityCertificate{}
	return decodingMode.Unmarshal(data, (*plainCertificate)(c))
}

// decodeCanonical reads the values without checking the structure, and reports whether they encode to data.
func (c *AvailabilityCertificate) decodeCanonical(data []byte) bool {
	reader, envelope := cborReader{*bytes.NewBuffer(data)}, &c.Envelope.Envelope
	reader.Next(2)
	fieldCount := reader.readArgument()
	envelope.Round = reader.readArgument()
	for _, content := range [][]byte{envelope.Unit[:], envelope.BaseModel[:], envelope.Blob[:]} {
		reader.readByteString(content)
	}
	envelope.Loss = Float32(reader.readArgument())
	if fieldCount > 5 {
		reader.Next(2)
		envelope.Score = Score(reader.readArgument())
	}
	reader.readByteString(c.Envelope.Signature[:])
	c.SquaredNorms = make([]uint64, reader.readLength(1))
	for index := range c.SquaredNorms {
		c.SquaredNorms[index] = reader.readArgument()
	}
	reader.Next(1)
	c.Attestations.Signers = DepotSet(reader.readArgument())
	c.Attestations.Signatures = make([]Signature, reader.readLength(len(Signature{})))
	for index := range c.Attestations.Signatures {
		reader.readByteString(c.Attestations.Signatures[index][:])
	}
	return bytes.Equal(c.appendCBOR(make([]byte, 0, typicalCertificateSize)), data)
}

// cborReader ignores major types, and reads zeros after the end.
type cborReader struct{ bytes.Buffer }

func (r *cborReader) readArgument() (argument uint64) {
	head, _ := r.ReadByte()
	if head &= 0x1f; head < 24 {
		return uint64(head)
	}
	for _, digit := range r.Next(1 << (head - 24)) {
		argument = argument<<8 | uint64(digit)
	}
	return argument
}

// readLength returns at most the number of elements that the remaining bytes can hold.
func (r *cborReader) readLength(minElementSize int) int {
	return int(min(r.readArgument(), uint64(r.Len()/minElementSize), MaxArrayLength))
}

func (r *cborReader) readByteString(content []byte) {
	r.readArgument()
	copy(content, r.Next(len(content)))
}
