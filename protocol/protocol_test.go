package protocol_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEncodingMatchesSpecification(t *testing.T) {
	vote := protocol.Vote{Type: protocol.VoteCommit, Height: 1000, View: 1, Block: protocol.Hash{0xab}}
	expected := "84" + "03" + "1903e8" + "01" + "5820ab" + strings.Repeat("00", 31)
	if actual := hex.EncodeToString(protocol.Encode(&vote)); actual != expected {
		t.Fatalf("encoding is %s, expected %s", actual, expected)
	}
}

func TestDecodeRefusesNonCanonicalInput(t *testing.T) {
	hash := "5820" + strings.Repeat("00", 32)
	for name, encoded := range map[string]string{
		"long integer":      "821801" + hash,
		"short hash":        "820141ff",
		"long hash":         "82015821" + strings.Repeat("00", 33),
		"hash as array":     "82019820" + strings.Repeat("00", 32),
		"hash as text":      "82017840" + strings.Repeat("30", 64),
		"null hash":         "8201f6",
		"missing field":     "8101",
		"trailing byte":     "8201" + hash + "00",
		"indefinite length": "9f01" + hash + "ff",
		"tag":               "82c101" + hash,
		"empty":             "",
	} {
		data, _ := hex.DecodeString(encoded)
		_, err := protocol.Decode[protocol.Checkpoint](data)
		t.Run(name, func(t *testing.T) { testchain.RequireCode(t, err, protocol.CodeMalformed) })
	}
}

func TestDecodeRefusesUnknownVersion(t *testing.T) {
	_, err := protocol.Decode[protocol.Receipt](protocol.Encode([]any{2, "another layout"}))
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
}

func TestOnlyTheRegistryExceedsMaxArrayLength(t *testing.T) {
	units := make([]protocol.Unit, protocol.MaxArrayLength+1)
	_, err := protocol.Decode[[]protocol.Unit](protocol.Encode(units))
	testchain.RequireCode(t, err, protocol.CodeMalformed)
	_, err = protocol.Decode[protocol.UnitRegistry](protocol.Encode(&protocol.UnitRegistry{Active: units}))
	testutil.RequireNoError(t, err)
}

func TestReadFrameDistinguishesEndFromTruncation(t *testing.T) {
	frame := protocol.AppendFrame(nil, []byte("abc"))
	for length := range frame {
		_, err := protocol.ReadFrame(bytes.NewReader(frame[:length]), 3)
		expected := io.ErrUnexpectedEOF
		if length == 0 {
			expected = io.EOF
		}
		if !errors.Is(err, expected) {
			t.Errorf("length %d: error is %v, expected %v", length, err, expected)
		}
	}
	_, err := protocol.ReadFrame(bytes.NewReader(frame), 2)
	testchain.RequireCode(t, err, protocol.CodeTooLarge)
}

func TestMultiSignatureCountsDistinctValidSigners(t *testing.T) {
	fixture, message := testchain.NewFixture(testchain.Options{}), []byte("message")
	keys := fixture.Network.Genesis.Depots.GetValidatorKeys()
	var valid, repeated protocol.MultiSignature
	for _, depotIndex := range []int{6, 0, 3, 3, 1, 4} {
		valid = valid.Add(depotIndex, fixture.ValidatorKeys[depotIndex].Sign(message))
		repeated = repeated.Add(depotIndex, fixture.ValidatorKeys[0].Sign(message))
	}
	testutil.RequireNoError(t, valid.Verify(keys, message, 5))
	testchain.RequireCode(t, valid.Verify(keys, message, 6), protocol.CodeNoQuorum)
	testchain.RequireCode(t, repeated.Verify(keys, message, 5), protocol.CodeInvalidSignature)
	eighthSigner := valid.Add(7, protocol.Signature{})
	testchain.RequireCode(t, eighthSigner.Verify(keys, message, 6), protocol.CodeMalformed)
	valid.Signatures = valid.Signatures[:4]
	testchain.RequireCode(t, valid.Verify(keys, message, 5), protocol.CodeMalformed)
}

func TestUploadAuthorizationIsBoundToNetworkAndDepot(t *testing.T) {
	key, networkID, storeKey := testchain.DeriveKey("unit", 0), protocol.Hash{1}, protocol.PublicKey{2}
	envelope := protocol.SignEnvelope(networkID, key, protocol.Envelope{Round: 1, Unit: key.GetPublicKey()})
	authorization := protocol.AuthorizeUpload(networkID, key, envelope, storeKey)
	testutil.RequireNoError(t, authorization.Verify(networkID, storeKey))
	testchain.RequireCode(t, authorization.Verify(networkID, protocol.PublicKey{3}), protocol.CodeInvalidSignature)
	testchain.RequireCode(t, authorization.Verify(protocol.Hash{4}, storeKey), protocol.CodeInvalidSignature)
}

func TestFormattingHidesPrivateKey(t *testing.T) {
	key := protocol.GeneratePrivateKey()
	expected := fmt.Sprintf("PrivateKey(%s)", key.GetPublicKey())
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
		if actual := fmt.Sprintf(verb, key); actual != expected {
			t.Errorf("%s prints %s, expected %s", verb, actual, expected)
		}
	}
}

func TestParseNetworkDetectsChanges(t *testing.T) {
	network := testchain.NewFixture(testchain.Options{}).Network
	file, _ := network.FormatFile()
	parsed, err := protocol.ParseNetwork(bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n")))
	if err != nil || parsed.ID != network.ID {
		t.Fatalf("file with CRLF line endings: %v", err)
	}
	for replacement, expected := range map[[2]string]protocol.ErrorCode{
		{`"stop-3"`, `"stop-9"`}:         protocol.CodeHashMismatch,
		{`"version": 5`, `"version": 6`}: protocol.CodeUnsupportedVersion,
		{`"units"`, `"unit"`}:            protocol.CodeMalformed,
		{`"units": [`, `"units": {`}:     protocol.CodeMalformed,
		{"\n}\n", "\n}\n{}"}:             protocol.CodeMalformed,
		{"\n}\n", ""}:                    protocol.CodeMalformed,
		{`"momentum"`, `"momentun"`}:     protocol.CodeMalformed,
	} {
		_, err := protocol.ParseNetwork(bytes.Replace(file, []byte(replacement[0]), []byte(replacement[1]), 1))
		testchain.RequireCode(t, err, expected)
	}
	network.Signatures = protocol.MultiSignature{}
	file, _ = network.FormatFile()
	_, err = protocol.ParseNetwork(file)
	testchain.RequireCode(t, err, protocol.CodeNoQuorum)
}

// The unit counts cover each size of a CBOR array head.
func TestNetworkIDIsTheHashOfTheGenesis(t *testing.T) {
	for _, unitCount := range []int{0, 23, 24, 256, 65536} {
		genesis := testchain.NewFixture(testchain.Options{}).Network.Genesis
		genesis.Units = nil
		for index := range unitCount {
			key := protocol.PublicKey{1, byte(index >> 8), byte(index)}
			genesis.Units = append(genesis.Units, protocol.Unit{Key: key, Name: "stop"})
		}
		network, err := protocol.NewNetwork(genesis)
		testutil.RequireNoError(t, err)
		file, err := network.FormatFile()
		testutil.RequireNoError(t, err)
		parsed, err := protocol.DecodeNetwork(bytes.NewReader(file), false)
		testutil.RequireNoError(t, err)
		if expected := protocol.HashValue(&genesis); parsed.ID != expected {
			t.Errorf("network ID with %d units is %s, expected %s", unitCount, parsed.ID, expected)
		}
	}
}

func TestConfigRefusesUnsafeValues(t *testing.T) {
	notANumber := protocol.NewFloat32(float32(math.NaN()))
	for field, modify := range map[string]func(*protocol.Config){
		"l2_bound":          func(c *protocol.Config) { c.Parameters.L2Bounds[0] = notANumber },
		"momentum":          func(c *protocol.Config) { c.Parameters.Momentum = protocol.NewFloat32(1) },
		"sample_size":       func(c *protocol.Config) { c.Parameters.SampleSize = protocol.MaxSampleSize + 1 },
		"min_updates":       func(c *protocol.Config) { c.Parameters.MinUpdates = 9 },
		"write_quorum":      func(c *protocol.Config) { c.Parameters.WriteQuorum = 2 },
		"max_clock_skew_ms": func(c *protocol.Config) { c.Parameters.MaxClockSkew = 501 },
		"shape":             func(c *protocol.Config) { c.Schema.Tensors[0].Shape = []uint32{1 << 16, 1 << 16, 1 << 31, 2} },
		"I64":               func(c *protocol.Config) { c.Schema.Tensors[0].DataType = protocol.DataTypeI64 },
	} {
		config := testchain.NewConfig(8)
		modify(config)
		if err := config.Validate(protocol.DefaultCommittee); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("error is %v, expected one that names %q", err, field)
		}
	}
}

func FuzzParseNetwork(f *testing.F) {
	network := testchain.NewFixture(testchain.Options{UnitCount: 1}).Network
	file, _ := network.FormatFile()
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := protocol.ParseNetwork(data); err == nil && parsed.ID != network.ID {
			t.Fatalf("accepted network %s, which no operator signed", parsed.ID)
		}
	})
}
