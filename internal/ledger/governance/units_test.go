package governance

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestEnrollmentEndsAtMaxRegistrySize(t *testing.T) {
	name := strings.Repeat("n", protocol.MaxNameSize)
	revoked := make([]protocol.Unit, protocol.MaxRegistrySize/protocol.Unit{Name: name}.GetSize()-1)
	for index := range revoked {
		revoked[index].Name = name
		binary.BigEndian.PutUint32(revoked[index].Key[1:], uint32(index+1))
	}
	state := NewState(Settings{Units: &protocol.UnitRegistry{Revoked: revoked}}, &protocol.Governance{}, protocol.Retention{})
	context := Context{Version: protocol.Version3}
	if err := state.enrollUnits(context, []protocol.Unit{{Key: protocol.PublicKey{1}, Name: name}}); err != nil {
		t.Fatalf("the last unit that fits was refused: %v", err)
	}
	if err := state.enrollUnits(context, []protocol.Unit{{Key: protocol.PublicKey{2}, Name: name}}); protocol.GetErrorCode(err) != protocol.CodeInvalidValue {
		t.Errorf("error of the next enrollment is %v, expected code %s", err, protocol.CodeInvalidValue)
	}
}
