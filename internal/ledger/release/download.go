package release

import (
	"encoding/binary"

	"github.com/ciderlane/fedledger/protocol"
)

// IsDownloadDue reports whether unit, which lacks model, downloads it in the current round. It
// holds for one in remainingRounds units, which spreads a fleet evenly over those rounds.
func IsDownloadDue(unit protocol.PublicKey, model *protocol.RoundModel, remainingRounds uint32) bool {
	draw := protocol.HashValue([]any{unit, model.Model.Quantized, remainingRounds})
	return binary.BigEndian.Uint32(draw[:])%max(1, remainingRounds) == 0
}
