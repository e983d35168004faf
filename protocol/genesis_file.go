package protocol

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// The text that FormatFile writes around the key and the name of a unit.
const (
	unitPrefix    = "\n   {\n    \"key\": \""
	unitSeparator = "\",\n    \"name\": "
	unitSuffix    = "\n   },"

	unitKeyEnd     = len(unitPrefix) + 2*len(PublicKey{})
	unitNameOffset = unitKeyEnd + len(unitSeparator)
	// maxUnitTextSize allows an escape sequence of six bytes for each byte of the name, and quotes.
	maxUnitTextSize = unitNameOffset + 6*MaxNameSize + 2 + len(unitSuffix)
)

// ParseNetwork parses a genesis file that all operators have signed.
func ParseNetwork(data []byte) (*Network, error) {
	return DecodeNetwork(bytes.NewReader(data), DepotCount)
}

// DecodeNetwork parses a genesis file with at least minSignatureCount signatures. It never
// holds the text of the unit list, which is 26 MB for 200,000 units.
func DecodeNetwork(reader io.Reader, minSignatureCount int) (*Network, error) {
	limitedReader := &io.LimitedReader{R: reader, N: MaxGenesisSize + 1}
	network, err := decodeGenesisFile(limitedReader)
	if limitedReader.N == 0 {
		return nil, Errorf(CodeTooLarge, "genesis file is larger than %d bytes", MaxGenesisSize)
	}
	if version := network.Genesis.Version; version != 0 && version != FormatVersion {
		return nil, CheckVersion("genesis", version)
	}
	if err != nil {
		return nil, Errorf(CodeMalformed, "not a genesis file: %v", err)
	}
	if err := network.Genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	if id := network.Genesis.computeHash(); id != network.ID {
		return nil, Errorf(CodeHashMismatch, "genesis file was modified: network_id is %s, but the content hashes to %s", network.ID, id)
	}
	operatorKeys := network.Genesis.Depots.GetOperatorKeys()
	if err := network.Signatures.Verify(operatorKeys, network.buildSignedMessage(), minSignatureCount); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return network, nil
}

// FormatFile returns the genesis file: the JSON form of n, indented by one space. Package json
// formats only the last unit, because it is several times slower.
func (n *Network) FormatFile() ([]byte, error) {
	abridged, leadingCount := *n, max(0, len(n.Genesis.Units)-1)
	abridged.Genesis.Units = n.Genesis.Units[leadingCount:]
	text, err := json.MarshalIndent(&abridged, "", " ")
	if text = append(text, '\n'); err != nil || leadingCount == 0 {
		return text, err
	}
	units, size := n.Genesis.Units[:leadingCount], len(text)
	for index := range units {
		size += unitNameOffset + len(units[index].Name) + len(`""`) + len(unitSuffix)
	}
	unitsOffset := bytes.LastIndex(text, []byte(unitPrefix))
	file := append(make([]byte, 0, size), text[:unitsOffset]...)
	for index := range units {
		name, err := json.Marshal(&units[index].Name)
		if err != nil {
			return nil, err
		}
		file = hex.AppendEncode(append(file, unitPrefix...), units[index].Key[:])
		file = append(append(append(file, unitSeparator...), name...), unitSuffix...)
	}
	return append(file, text[unitsOffset:]...), nil
}

// bracketReader ends each read after a "[". A json.Decoder that has just returned the start of an
// array has therefore read none of its elements from source.
type bracketReader struct{ source *bufio.Reader }

func (r bracketReader) Read(buffer []byte) (int, error) {
	text, err := r.source.Peek(min(len(buffer), max(1, r.source.Buffered())))
	if err != nil {
		return 0, err
	}
	if offset := bytes.IndexByte(text, '['); offset >= 0 {
		text = text[:offset+1]
	}
	return r.source.Discard(copy(buffer, text))
}

// decodeGenesisFile returns, also with an error, the fields that it has decoded.
func decodeGenesisFile(reader io.Reader) (*Network, error) {
	source := bufio.NewReaderSize(reader, 64*maxUnitTextSize)
	decoder := json.NewDecoder(bracketReader{source})
	decoder.DisallowUnknownFields()
	network := &Network{}
	genesis := &network.Genesis
	genesisFields := map[string]any{
		"version": &genesis.Version, "name": &genesis.Name, "depots": &genesis.Depots, "config": &genesis.Config,
		"model": &genesis.Model, "retention": &genesis.Retention,
		"units": func() error { return decodeUnits(decoder, source, &genesis.Units) },
	}
	err := decodeFields(decoder, map[string]any{
		"network_id": &network.ID, "signatures": &network.Signatures,
		"genesis": func() error { return decodeFields(decoder, genesisFields) },
	})
	if err != nil {
		return network, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return network, errors.New("data follows the JSON object")
	}
	return network, nil
}

// decodeFields decodes a JSON object. fields maps each permitted name to a pointer, or to a
// func() error that consumes the value.
func decodeFields(decoder *json.Decoder, fields map[string]any) error {
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return errors.Join(errors.New("expected a JSON object"), err)
	}
	for decoder.More() {
		name, err := decoder.Token()
		if err != nil {
			return err
		}
		switch field := fields[fmt.Sprint(name)].(type) {
		case nil:
			return fmt.Errorf("unknown field %.64q", name)
		case func() error:
			err = field()
		default:
			err = decoder.Decode(field)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	_, err := decoder.Token()
	return err
}

// decodeUnits appends the elements of a JSON array, or of null, to units. It takes them from source
// while they have the layout of FormatFile, and leaves the rest to decoder, which is several times slower.
func decodeUnits(decoder *json.Decoder, source *bufio.Reader, units *[]Unit) error {
	token, err := decoder.Token()
	if err != nil || token == nil {
		return err
	}
	if token != json.Delim('[') {
		return errors.New("expected a JSON array")
	}
	isAfterComma := false
	for len(*units) < MaxUnitCount {
		text, _ := source.Peek(maxUnitTextSize) // decoder reports a persistent read error.
		unit, size := parseFormattedUnit(text)
		if size == 0 {
			break
		}
		_, _ = source.Discard(size) // The bytes are buffered.
		if len(*units) == cap(*units) {
			*units = slices.Grow(*units, len(*units)) // append would grow it by only a quarter.
		}
		*units, isAfterComma = append(*units, unit), true
	}
	for ; isAfterComma || decoder.More(); isAfterComma = false {
		if len(*units) == MaxUnitCount {
			return fmt.Errorf("more than %d units", MaxUnitCount)
		}
		*units = append(*units, Unit{})
		if err := decoder.Decode(&(*units)[len(*units)-1]); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// parseFormattedUnit parses a unit and its comma at the start of text. size is 0 unless they have the
// layout of FormatFile.
func parseFormattedUnit(text []byte) (unit Unit, size int) {
	if len(text) < unitNameOffset || string(text[:len(unitPrefix)]) != unitPrefix || string(text[unitKeyEnd:unitNameOffset]) != unitSeparator {
		return Unit{}, 0
	}
	nameText, _, hasSuffix := bytes.Cut(text[unitNameOffset:], []byte(unitSuffix))
	var err error
	if unit.Name, err = parseJSONString(nameText); err != nil || !hasSuffix || unit.Key.UnmarshalText(text[len(unitPrefix):unitKeyEnd]) != nil {
		return Unit{}, 0
	}
	return unit, unitNameOffset + len(nameText) + len(unitSuffix)
}

func parseJSONString(text []byte) (string, error) {
	content, hasOpeningQuote := bytes.CutPrefix(text, []byte(`"`))
	content, hasClosingQuote := bytes.CutSuffix(content, []byte(`"`))
	if hasOpeningQuote && hasClosingQuote && !bytes.ContainsFunc(content, func(character rune) bool {
		return character < ' ' || character == '"' || character == '\\' || character == utf8.RuneError
	}) {
		return string(content), nil
	}
	var value string
	err := json.Unmarshal(text, &value)
	return value, err
}
