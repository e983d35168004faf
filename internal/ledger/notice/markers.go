package notice

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// The proof of the last header and that of the first prefix are two paths of one tree. Where they meet, each holds the
// root of a subtree that the lower part of the other determines. Markers in place of these two hashes make room for the
// tasks and the metrics. Clients of a network without them may not know markers.

func (n *Notice) hasMarkers() bool {
	hasMetrics := len(n.Summaries) > 0 && n.Summaries[0].Metrics != protocol.Hash{}
	return len(n.Prefixes) > 0 && (n.Head.Last.State.HasTasks() || hasMetrics)
}

// markPrefixProof inserts or resolves the marker in the proof of the first prefix.
func (n *Notice) markPrefixProof(isInserting bool) {
	last := &n.Head.Last
	roots := []tlog.Hash{tlog.Hash(last.Header.ComputeHash())}
	for _, sibling := range last.Proof[:min(len(last.Proof), maxProofLength)] {
		roots = append(roots, tlog.NodeHash(tlog.Hash(sibling), roots[len(roots)-1]))
	}
	n.Prefixes[0].Proof = exchangeMarkers(n.Prefixes[0].Proof, roots, isInserting)
}

// markHeaderProof inserts or resolves the marker in the proof of the last header.
func (n *Notice) markHeaderProof(isInserting bool) {
	prefix := &n.Prefixes[0]
	size, proof := prefix.Log.Size, prefix.Proof[:min(len(prefix.Proof), maxProofLength)]
	if bits.OnesCount64(size) == 1 || len(proof) == 0 { // Such a proof omits the subtree with which it starts.
		proof = slices.Concat([]protocol.Hash{prefix.Log.Root}, proof)
	}
	roots, position := []tlog.Hash{tlog.Hash(proof[0])}, (size-1)>>bits.TrailingZeros64(size)
	for level, sibling := range proof[1:] {
		left, right := roots[level], tlog.Hash(sibling)
		if position>>level&1 == 1 {
			left, right = right, left
		}
		roots = append(roots, tlog.NodeHash(left, right))
	}
	n.Head.Last.Proof = exchangeMarkers(n.Head.Last.Proof, roots[1:], isInserting)
}

// exchangeMarkers returns proof with marker i for roots[i], or the reverse. Marker i is the byte i and then zeros.
func exchangeMarkers(proof []protocol.Hash, roots []tlog.Hash, isInserting bool) []protocol.Hash {
	proof = slices.Clone(proof)
	for position, hash := range proof {
		if index := slices.Index(roots, tlog.Hash(hash)); isInserting && index >= 0 {
			proof[position] = protocol.Hash{byte(index)}
		} else if !isInserting && hash == (protocol.Hash{hash[0]}) && int(hash[0]) < len(roots) {
			proof[position] = protocol.Hash(roots[hash[0]])
		}
	}
	return proof
}
