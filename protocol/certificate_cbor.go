package protocol

import "encoding/binary"

// A validator encodes each certificate about ten times, to check, hash, send and store it, so
// certificates and envelopes are encoded without reflection.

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
	data := c.Envelope.Envelope.appendCBOR(append(make([]byte, 0, 576), cborArrayType|3, cborArrayType|2))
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
	return data, nil
}
