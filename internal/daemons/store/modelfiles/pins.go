package modelfiles

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// pinFileName holds an encoded []Pin. The name carries the version of the format.
const pinFileName = "pins-1"

// Pin records that the store has attested Model for the proposal with Sequence and ExpiryRound.
type Pin struct {
	_                     struct{} `cbor:",toarray"`
	Model                 protocol.ModelHashes
	Sequence, ExpiryRound uint64
}

// loadPins treats an undecodable file like a corrupt model file: other depots have the content.
func (s *Store) loadPins() error {
	data, err := vfs.ReadFile(s.fs, s.fs.PathJoin(s.directory, pinFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if pins, err := protocol.Decode[[]Pin](data); err == nil {
		s.pins = *pins
	} else {
		s.logger.Warn("list of staged models is corrupt", "error", err)
	}
	return nil
}

// ListPins returns the pins whose proposals can commit after lastSequence in round or later.
func (s *Store) ListPins(lastSequence, round uint64) []Pin {
	s.pinMutex.Lock()
	defer s.pinMutex.Unlock()
	return s.filterPins(lastSequence, round)
}

func (s *Store) filterPins(lastSequence, round uint64) []Pin {
	return slices.DeleteFunc(slices.Clone(s.pins), func(pin Pin) bool { return pin.Sequence <= lastSequence || pin.ExpiryRound < round })
}

// AddPin durably adds pin, whose proposal is the next to commit, and drops the pins of proposals
// before the last committed one.
func (s *Store) AddPin(pin Pin) error {
	s.pinMutex.Lock()
	defer s.pinMutex.Unlock()
	if slices.Contains(s.pins, pin) {
		return nil
	}
	pins := append(s.filterPins(max(pin.Sequence, 2)-2, 0), pin)
	err := s.writeFile(s.fs.PathJoin(s.directory, pinFileName), protocol.Encode(pins))
	if err == nil {
		s.pins = pins
	}
	return err
}
