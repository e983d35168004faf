package protocol_test

import (
	"bytes"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func checkExtensible[T any](t *testing.T) {
	structure := reflect.TypeFor[T]()
	t.Run(structure.Name(), func(t *testing.T) {
		data := protocol.Encode(new(T))
		// The blank field and the extension are not encoded.
		if expected := byte(0x80 + structure.NumField() - 2); data[0] != expected {
			t.Errorf("array head is %#x, expected %#x", data[0], expected)
		}
		if decoded := testutil.RequireValue(protocol.Decode[T](data)); !bytes.Equal(protocol.Encode(*decoded), data) {
			t.Error("a value and its pointer have different encodings")
		}
		for _, extension := range [][]byte{{0xa0}, {0xa1, 23, 1}, {0xa1, 1, 0}, {0xa1, 1, 0x80}, {0xf6}} {
			_, err := protocol.Decode[T](slices.Concat([]byte{data[0] + 1}, data[1:], extension))
			testchain.RequireCode(t, err, protocol.CodeMalformed)
		}
		if count := structure.Field(structure.NumField() - 1).Type.NumField(); count > 23 {
			t.Errorf("extension has %d fields, but a map head of one byte holds at most 23", count)
		}
		tagPattern := regexp.MustCompile(`^cbor:"\d+,keyasint,omitempty,omitzero" json:"\w+,omitzero"`)
		for field := range structure.Field(structure.NumField() - 1).Type.Fields() {
			if !tagPattern.MatchString(string(field.Tag)) {
				t.Errorf("field %s has tags %s, expected %s", field.Name, field.Tag, tagPattern)
			}
		}
	})
}

func TestExtensionHasOneEncoding(t *testing.T) {
	checkExtensible[protocol.Envelope](t)
	checkExtensible[protocol.CommittedUpdate](t)
	checkExtensible[protocol.State](t)
	checkExtensible[protocol.Summary](t)
	checkExtensible[protocol.Parameters](t)
	checkExtensible[protocol.TensorSpec](t)
	checkExtensible[protocol.GroupSpec](t)
	checkExtensible[protocol.Proposal](t)
	checkExtensible[protocol.Governance](t)
	checkExtensible[protocol.Release](t)
	checkExtensible[protocol.VoidRange](t)
	checkExtensible[protocol.Manifest](t)
	checkExtensible[protocol.ModelStatement](t)
}
