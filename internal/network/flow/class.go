package flow

import "github.com/ciderlane/fedledger/protocol"

// Class is the kind of traffic of a route or transfer. The zero value is invalid.
type Class int

// Classes of traffic. The first three apply to the public and to each depot separately.
const (
	// ClassControl is for small responses: heads, proofs, receipts, attestations and probes.
	ClassControl Class = iota + 1
	// ClassPublication is for sums and for the model that the last round produced.
	ClassPublication
	// ClassBackground is for audits, repair and all other reads.
	ClassBackground
	// ClassReplica is for the replicas of the open round.
	ClassReplica
	// ClassDownload is for what the sampled units of the open round train from.
	ClassDownload
	// ClassPrefetch is for the same copy when a unit of the next sample requests it.
	ClassPrefetch
)

func (c Class) isOpenRound() bool { return c == ClassReplica || c == ClassDownload }

// Public is the depot index of a client that is not a store.
const Public = -1

// Indexes of the shares of a Link. Each depot has one of each of the last two kinds.
const (
	replicaShare = iota
	downloadShare
	prefetchShare
	controlShare
	publicationShare
	backgroundShare
	firstDepotControlShare
	firstDepotBulkShare = firstDepotControlShare + protocol.MaxDepotCount
	shareCount          = firstDepotBulkShare + protocol.MaxDepotCount
)

func getShareIndex(class Class, depotIndex int) int {
	switch {
	case class == ClassReplica:
		return replicaShare
	case class == ClassDownload:
		return downloadShare
	case class == ClassPrefetch:
		return prefetchShare
	case depotIndex != Public && class == ClassControl:
		return firstDepotControlShare + depotIndex
	case depotIndex != Public:
		return firstDepotBulkShare + depotIndex
	case class == ClassControl:
		return controlShare
	case class == ClassPublication:
		return publicationShare
	default:
		return backgroundShare
	}
}

func getShareWeight(shareIndex int) float64 {
	switch {
	case shareIndex == replicaShare || shareIndex == downloadShare:
		return roundWeight
	case shareIndex == prefetchShare:
		return prefetchWeight
	case shareIndex == controlShare || shareIndex == backgroundShare:
		return publicWeight
	case shareIndex == publicationShare || shareIndex >= firstDepotBulkShare:
		return publicationWeight
	default:
		return depotControlWeight
	}
}
