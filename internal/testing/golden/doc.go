// Package golden freezes format version 1. Its tests open and audit testdata/golden, which a
// devnet wrote: the data directories of a validator, a store and a unit, a receipt and an
// archive. The keys there belong to no other network.
//
// A failure means that existing data would become unreadable, so fix the code. After a
// deliberate change of the format version, regenerate the files with
//
//	python python/fedledger_audit/golden/generate.py
//
// The daemons in these tests cannot dial, because other programs may now listen at the
// addresses in the genesis file.
package golden
