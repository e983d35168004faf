package protocol

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
)

// fillRandomly sets every exported field of value, so it also covers fields that are added later.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for field, member := range value.Fields() {
			if field.IsExported() {
				fillRandomly(random, member)
			}
		}
	case reflect.Slice:
		length := random.IntN(30)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillRandomly(random, value.Index(index))
		}
	default:
		boundaries := []uint64{0, 24, 1 << 8, 1 << 16, 1 << 32, random.Uint64()}
		value.SetUint(boundaries[random.IntN(len(boundaries))] - random.Uint64N(2))
	}
}

func TestCertificateEncodingEqualsThatOfTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var certificate AvailabilityCertificate
		fillRandomly(random, reflect.ValueOf(&certificate).Elem())
		envelope := &certificate.Envelope.Envelope
		expected, _ := encodeExtensible((*plainEnvelope)(envelope), &envelope.EnvelopeExtension)
		if actual := Encode(envelope); !bytes.Equal(actual, expected) {
			t.Fatalf("envelope encodes as %x, expected %x", actual, expected)
		}
		entry := Entry{Update: &certificate}
		if actual, expected := Encode(&entry), Encode(entry); !bytes.Equal(actual, expected) || certificate.ComputeHash() != HashBytes(expected[2:]) {
			t.Fatalf("entry encodes as %x with certificate hash %s, expected %x", actual, certificate.ComputeHash(), expected)
		}
		if actual, expected := Encode(&certificate), Encode((*plainCertificate)(&certificate)); !bytes.Equal(actual, expected) {
			t.Fatalf("certificate encodes as %x, expected %x", actual, expected)
		}
	}
}

func FuzzCertificateDecodingEqualsThatOfTheLibrary(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 100 {
		var certificate AvailabilityCertificate
		fillRandomly(random, reflect.ValueOf(&certificate).Elem())
		data := Encode(&certificate)
		f.Add(bytes.Clone(data))
		data[random.IntN(8)]++
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		actual, err := Decode[AvailabilityCertificate](data)
		expected, _ := Decode[plainCertificate](data)
		if !reflect.DeepEqual((*plainCertificate)(actual), expected) {
			t.Fatalf("%x decodes as %v with error %v, expected %v", data, actual, err, expected)
		}
		entry, err := Decode[Entry](append([]byte{cborEmptyMap | 1, 1}, data...))
		if (err == nil) != (expected != nil) || err == nil && !reflect.DeepEqual((*plainCertificate)(entry.Update), expected) {
			t.Fatalf("entry with %x decodes as %v with error %v, expected %v", data, entry, err, expected)
		}
	})
}
