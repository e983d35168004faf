package protocol

import (
	"cmp"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// CheckStrength refuses a key for which nobody or anybody can sign: one that is not the canonical
// encoding of a curve point, or whose point has small order.
func (k PublicKey) CheckStrength() error {
	if _, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&k)); err != nil {
		return k.newEncodingError()
	}
	return k.CheckSignerStrength()
}

// CheckSignerStrength replaces CheckStrength where a signature of k is verified too, which fails
// unless k encodes a point. It only compares bytes.
func (k PublicKey) CheckSignerStrength() error {
	switch {
	case !(*curve.CompressedEdwardsY)(&k).IsCanonicalVartime():
		return k.newEncodingError()
	case slices.Contains(smallOrderKeys, k):
		return Errorf(CodeInvalidValue, "key %s has small order, so anyone can sign for it", k)
	default:
		return nil
	}
}

func (k PublicKey) newEncodingError() error {
	return Errorf(CodeInvalidValue, "key %s is not an Ed25519 public key", k)
}

var smallOrderKeys = listSmallOrderKeys()

func listSmallOrderKeys() (keys []PublicKey) {
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	return keys
}

// CheckKeyStrength checks the four keys of d.
func (d *Depot) CheckKeyStrength() error {
	return cmp.Or(d.OperatorKey.CheckStrength(), d.ValidatorKey.CheckStrength(), d.VRFKey.CheckStrength(), d.StoreKey.CheckStrength())
}

func checkUnitKeyStrength(units []Unit) error {
	for _, unit := range units {
		if err := unit.Key.CheckStrength(); err != nil {
			return err
		}
	}
	return nil
}

// CheckKeyStrength checks the keys to which a grants authority.
func (a *Action) CheckKeyStrength() error {
	switch {
	case a.EnrollUnits != nil:
		return checkUnitKeyStrength(a.EnrollUnits.Units)
	case a.SwapUnit != nil:
		return a.SwapUnit.NewKey.CheckStrength()
	case a.ReplaceDepot != nil:
		return a.ReplaceDepot.Depot.CheckKeyStrength()
	case a.AddDepot != nil:
		return a.AddDepot.CheckKeyStrength()
	case a.SetDelegate != nil && a.SetDelegate.SwapsPerDay > 0:
		return a.SetDelegate.Key.CheckStrength()
	default:
		return nil
	}
}

// CheckKeyStrength checks every key. Authors and signers of a genesis call it; readers do not,
// because it decodes one curve point per unit.
func (g *Genesis) CheckKeyStrength() error {
	for depotIndex := range g.Depots.All() {
		if err := g.Depots[depotIndex].CheckKeyStrength(); err != nil {
			return err
		}
	}
	return checkUnitKeyStrength(g.Units)
}
