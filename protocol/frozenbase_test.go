package protocol_test

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestFrozenBaseDescribesOneFileAndNeedsVersion5(t *testing.T) {
	file := append(make([]byte, protocol.FrozenPieceSize), 1, 2)
	base := testutil.RequireValue(protocol.HashFrozenBase(bytes.NewReader(file)))
	testutil.RequireEqual(t, "base", base, &protocol.FrozenBase{Hash: protocol.HashBytes(file), Size: int64(len(file)),
		Pieces: []protocol.Hash{protocol.HashBytes(file[:protocol.FrozenPieceSize]), protocol.HashBytes([]byte{1, 2})}})
	schema := protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "a", DataType: protocol.DataTypeF32}},
		Groups:  []protocol.GroupSpec{{Name: "g"}},
	}
	hashWithoutBase := schema.HashWithoutEncodings()
	base.Architecture = schema.GetArchitecture()
	schema.FrozenBase = base
	testutil.RequireNoError(t, schema.Validate())
	testutil.RequireNoError(t, base.CheckContent(bytes.NewReader(file)))
	testutil.RequireEqual(t, "decoded base",
		testutil.RequireValue(protocol.Decode[protocol.Schema](protocol.Encode(&schema))).FrozenBase, base)
	if schema.HashWithoutEncodings() == hashWithoutBase {
		t.Error("the schema hash ignores the base, so a rollback could cross a change of it")
	}
	model := protocol.ModelHashes{ModelHashesExtension: protocol.ModelHashesExtension{FrozenBase: base.Hash}}
	for _, value := range []any{&schema, &model} {
		testutil.RequireEqual(t, "error code in version 4",
			protocol.GetErrorCode(protocol.CheckFieldVersions("value", value,
				protocol.Version4)), protocol.CodeUnsupportedVersion)
	}
	base.Pieces[1][0]++
	testutil.RequireEqual(t, "error code of a wrong piece",
		protocol.GetErrorCode(base.CheckContent(bytes.NewReader(file))), protocol.CodeHashMismatch)
	for _, invalid := range []protocol.FrozenBase{
		{}, {Size: 1, Pieces: base.Pieces[:1]}, {Hash: base.Hash, Size: protocol.FrozenPieceSize, Pieces: base.Pieces},
		{Hash: base.Hash, Size: protocol.MaxFrozenBaseSize + 1, Pieces: make([]protocol.Hash, 1025)},
	} {
		invalid.Architecture = base.Architecture
		if schema.FrozenBase = &invalid; schema.Validate() == nil {
			t.Errorf("base of %d bytes and %d pieces is valid", invalid.Size, len(invalid.Pieces))
		}
	}
}

func TestSchemaExtensionHasOneEncoding(t *testing.T) { checkExtensible[protocol.Schema](t) }
