package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// ParseNetwork parses a genesis file that all operators have signed.
func ParseNetwork(data []byte) (*Network, error) {
	return DecodeNetwork(bytes.NewReader(data), true)
}

// DecodeNetwork parses a genesis file that, with requiresAllSignatures, all operators have signed. It never
// holds the text of the unit list, which is 26 MB for 200,000 units. The file may omit
// a list that has a hash of its own; see Network.CheckUnitList.
func DecodeNetwork(reader io.Reader, requiresAllSignatures bool) (*Network, error) {
	limitedReader := &io.LimitedReader{R: reader, N: MaxGenesisSize + 1}
	network, err := decodeGenesisFile(limitedReader)
	if limitedReader.N == 0 {
		return nil, Errorf(CodeTooLarge, "genesis file is larger than %d bytes", MaxGenesisSize)
	}
	if version := network.Genesis.Version; version > LatestVersion {
		return nil, CheckVersion("genesis", version, LatestVersion)
	}
	if err != nil {
		return nil, Errorf(CodeMalformed, "not a genesis file: %.*v", maxQuotedErrorLength, err)
	}
	if err := network.Genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	id, unitListHash := network.Genesis.computeID()
	if network.CheckUnitList() != nil {
		id = network.Genesis.combineWithUnitListHash(network.UnitListHash)
	} else if unitListHash != network.UnitListHash {
		return nil, Errorf(CodeHashMismatch, "genesis file was modified: unit_list_hash is %s, expected %s", network.UnitListHash, unitListHash)
	}
	if id != network.ID {
		return nil, Errorf(CodeHashMismatch, "genesis file was modified: network_id is %s, but the content hashes to %s", network.ID, id)
	}
	operatorKeys, minSignatureCount := network.Genesis.Depots.GetOperatorKeys(), 0
	if requiresAllSignatures {
		minSignatureCount = operatorKeys.GetCommittee().Len()
	}
	if err := network.Signatures.Verify(operatorKeys, network.buildSignedMessage(), minSignatureCount); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return network, nil
}

// FormatFile returns the genesis file.
func (n *Network) FormatFile() ([]byte, error) {
	data, err := json.MarshalIndent(n, "", " ")
	return append(data, '\n'), err
}

// decodeGenesisFile returns, also with an error, the fields that it has decoded.
func decodeGenesisFile(reader io.Reader) (*Network, error) {
	decoder := newStreamDecoder(reader)
	network := &Network{}
	genesis := &network.Genesis
	genesisFields := map[string]any{
		"version": &genesis.Version, "name": &genesis.Name, "depots": &genesis.Depots, "config": &genesis.Config,
		"model": &genesis.Model, "retention": &genesis.Retention,
		"units": func() error { return decodeUnits(decoder, &genesis.Units) },
	}
	err := decodeFields(decoder, map[string]any{
		"network_id": &network.ID, "signatures": &network.Signatures, "unit_list_hash": &network.UnitListHash,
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
			var encoded json.RawMessage
			if err = decoder.Decode(&encoded); err == nil {
				err = DecodeJSON(encoded, field)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	_, err := decoder.Token()
	return err
}

// decodeUnits appends the elements of a JSON array, or of null, to units.
func decodeUnits(decoder *json.Decoder, units *[]Unit) error {
	token, err := decoder.Token()
	if err != nil || token == nil {
		return err
	}
	if token != json.Delim('[') {
		return errors.New("expected a JSON array")
	}
	for decoder.More() {
		if len(*units) == MaxUnitCount {
			return fmt.Errorf("more than %d units", MaxUnitCount)
		}
		var unit Unit
		if err := decoder.Decode(&unit); err != nil {
			return err
		}
		if len(unit.Name) > MaxNameSize {
			return fmt.Errorf("name of unit %s has %d bytes, limit is %d", unit.Key, len(unit.Name), MaxNameSize)
		}
		*units = append(*units, unit)
	}
	_, err = decoder.Token()
	return err
}
