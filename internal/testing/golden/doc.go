// Package golden freezes the formats of every release. Its tests open and audit what a devnet of
// each protocol version wrote: the data directories of a validator, a store and a unit, a receipt
// and an archive. The keys there belong to no other network.
//
// A failure means that existing data would become unreadable, so fix the code. "make golden"
// records the files of a new version.
//
// The daemons in these tests cannot dial, because other programs may now listen at the
// addresses in the genesis file.
package golden
