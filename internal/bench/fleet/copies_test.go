package fleet

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// copyingBase treats a patch as the segment itself.
type copyingBase struct{ callCount int }

func (*copyingBase) GetHash() protocol.Hash { return protocol.Hash{} }

func (b *copyingBase) ApplyPatch(segment, patch []byte, _ int) error {
	b.callCount++
	copy(segment, patch)
	return nil
}

func TestUnitsShareOnlyTheResultOfAnEqualPatch(t *testing.T) {
	base := new(copyingBase)
	shared := newCopyPool(nil).newSharedCopy(base, nil, PastCopy{})
	for _, patch := range []string{"honest", "hostile", "honest"} {
		segment := make([]byte, len(patch))
		testutil.RequireNoError(t, shared.ApplyPatch(segment, []byte(patch), 0))
		testutil.RequireEqual(t, "segment", string(segment), patch)
	}
	testutil.RequireEqual(t, "applied patches", base.callCount, 2)
}
