package protocol

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// This file multiplies fixed points of edwards25519 by public scalars, in variable time. The
// libraries offer no addition of an affine point and no shared inversion; see journal/signatures.md.

// extendedPoint is the point (x/z, y/z), with t = x*y/z.
type extendedPoint struct{ x, y, z, t field.Element }

// affineTerm is the point (x, y) as y+x, y-x and 2*d*x*y.
type affineTerm struct{ sum, difference, product field.Element }

// digitWidth is the number of bits of a signed digit of a scalar, which is below 2^253.
const digitWidth = 10

// pointTable holds (j+1) * 2^(digitWidth*i) * P at [i][j], so a multiplication of P needs one addition per
// digit of the scalar, and no doubling. It has 1.5 MiB.
type pointTable [253/digitWidth + 1][1 << (digitWidth - 1)]affineTerm

func newIdentityPoint() (identity extendedPoint) {
	identity.y.One()
	identity.z.One()
	return identity
}

func newPointTable(point *edwards25519.Point) *pointTable {
	var twiceD field.Element // The curve's d is -121665/121666.
	twiceD.Mult32(twiceD.One(), 121666)
	twiceD.Negate(twiceD.Mult32(twiceD.Invert(&twiceD), 2*121665))
	table, rowBase := new(pointTable), new(edwards25519.Point).Set(point)
	for rowIndex := range table {
		var row [len(table[0])]extendedPoint
		multiple := edwards25519.NewIdentityPoint()
		for index := range row {
			x, y, z, t := multiple.Add(multiple, rowBase).ExtendedCoordinates()
			row[index] = extendedPoint{*x, *y, *z, *t}
		}
		rowBase.Add(multiple, multiple)
		normalizePoints(row[:])
		for index, normalized := range row {
			term := &table[rowIndex][index]
			term.sum.Add(&normalized.y, &normalized.x)
			term.difference.Subtract(&normalized.y, &normalized.x)
			term.product.Multiply(&normalized.t, &twiceD)
		}
	}
	return table
}

// addMultiple adds factor * P to p, for the table of P.
func (p *extendedPoint) addMultiple(table *pointTable, factor *edwards25519.Scalar) {
	// Copying all terms first lets their cache misses overlap.
	var terms [len(table)]affineTerm
	var digits [len(table)]int
	var encoded [32 + 4]byte
	copy(encoded[:], factor.Bytes())
	carry := 0 // The last digit has three bits, so it leaves no carry.
	for index := range table {
		bitOffset := digitWidth * index
		digit := int(binary.LittleEndian.Uint32(encoded[bitOffset/8:])>>(bitOffset%8)&(1<<digitWidth-1)) + carry
		carry = (digit + 1<<(digitWidth-1)) >> digitWidth
		digit -= carry << digitWidth
		digits[index], terms[index] = digit, table[index][max(digit, -digit, 1)-1]
	}
	for index, digit := range digits {
		if digit != 0 {
			p.addTerm(&terms[index], digit < 0)
		}
	}
}

// addTerm applies the complete addition formulas of RFC 8032, section 5.1.4, with Z2 = 1.
func (p *extendedPoint) addTerm(term *affineTerm, isNegated bool) {
	var a, b, c, d, e, dMinusC, dPlusC, h field.Element
	sum, difference, f, g := &term.sum, &term.difference, &dMinusC, &dPlusC
	if isNegated {
		sum, difference, f, g = difference, sum, g, f
	}
	a.Multiply(a.Subtract(&p.y, &p.x), difference)
	b.Multiply(b.Add(&p.y, &p.x), sum)
	c.Multiply(&p.t, &term.product)
	d.Add(&p.z, &p.z)
	e.Subtract(&b, &a)
	dMinusC.Subtract(&d, &c)
	dPlusC.Add(&d, &c)
	h.Add(&b, &a)
	p.x.Multiply(&e, f)
	p.y.Multiply(g, &h)
	p.t.Multiply(&e, &h)
	p.z.Multiply(f, g)
}

// normalizePoints scales each point to z = 1, with one inversion of the product of all z.
func normalizePoints(points []extendedPoint) {
	var product, inverse field.Element
	product.One()
	for index := range points {
		points[index].t = product // Until the second loop, t holds the product of the earlier z.
		product.Multiply(&product, &points[index].z)
	}
	product.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		point := &points[index]
		inverse.Multiply(&product, &point.t)
		product.Multiply(&product, &point.z)
		point.t.Multiply(point.x.Multiply(&point.x, &inverse), point.y.Multiply(&point.y, &inverse))
		point.z.One()
	}
}

// encodeNormalized returns the canonical encoding of p, whose z is 1.
func (p *extendedPoint) encodeNormalized() [32]byte {
	encoded := [32]byte(p.y.Bytes())
	encoded[31] |= byte(p.x.IsNegative() << 7)
	return encoded
}
