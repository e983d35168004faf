package flow

import (
	"cmp"
	"net/netip"
)

// TransferSpec describes the bytes of one response, or of all replicas of one blob.
type TransferSpec struct {
	Class Class
	// DepotIndex is the depot that requested the bytes, or Public.
	DepotIndex int
	// Address groups the public clients. A share serves all addresses at the same rate.
	Address netip.Prefix
	// Size is the expected number of bytes.
	Size int
	// UnitSize, for ClassDownload and ClassPrefetch, is Size plus the unit's earlier bytes of that class in the round.
	UnitSize int
	IsPatch  bool
}

// Transfer is an open transfer of a Link.
type Transfer struct {
	spec  TransferSpec
	share *share
	// Writes leave a share in the order of class, rank and sequence. Transfers therefore finish one
	// after another, and the first units upload while the last still download.
	rank       float64
	sequence   uint64
	hasStarted bool
	// prepaidSize is the number of unsent bytes of a download for which its admission was charged.
	prepaidSize int
}

// isExcess reports whether a transfer of ClassDownload has exceeded the share of its unit.
func (t *Transfer) isExcess() bool { return t.rank > 0 }

// hasAllowance is false for the repair reads of a depot, which would use up that of its sums.
func (t *Transfer) hasAllowance() bool {
	return t.share.allowance > 0 && t.spec.Class != ClassBackground
}

// Write is a request to send Size bytes of Transfer.
type Write struct {
	Transfer *Transfer
	Size     int
	// OnGrant is called by Link.Advance, unless Link.RequestWrite granted the write at once.
	OnGrant func()

	// queue is nil unless the write waits, at index.
	queue    *writeQueue
	index    int
	sequence uint64
}

// share is a part of the link that no other traffic can take.
type share struct {
	weight float64
	writes writeQueue
	// finishTag is the virtual time of the link at which the last write ends.
	finishTag float64
	// allowance is the number of bytes that go before all shares without one.
	allowance int
	// addressLoads holds the open transfers of each address, and addressSize the bytes
	// that an address would have received if all were served at the same rate.
	addressLoads map[netip.Prefix]addressLoad
	addressSize  float64
}

type addressLoad struct{ transferCount, totalSize float64 }

// addTransfer ranks added by the addressSize at which it would end. A small response thus
// overtakes large ones, and a flood from few addresses delays mostly itself. A large response waits
// for no more bytes than its address has requested, so a stream of smaller ones does not starve it.
func (s *share) addTransfer(added *Transfer) {
	added.share = s
	if !added.spec.Class.isOpenRound() && added.spec.Class != ClassPrefetch {
		load := s.changeAddressLoad(added, 1)
		added.rank = s.addressSize + min(float64(added.spec.Size)*load.transferCount, load.totalSize)
	}
}

func (s *share) removeTransfer(removed *Transfer) {
	s.changeAddressLoad(removed, -1)
}

func (s *share) changeAddressLoad(transfer *Transfer, countChange float64) addressLoad {
	load := s.addressLoads[transfer.spec.Address]
	load = addressLoad{load.transferCount + countChange, load.totalSize + countChange*float64(transfer.spec.Size)}
	s.addressLoads[transfer.spec.Address] = load
	if load.transferCount <= 0 {
		delete(s.addressLoads, transfer.spec.Address)
	}
	return load
}

// writeQueue implements heap.Interface.
type writeQueue []*Write

func (q *writeQueue) Len() int { return len(*q) }

func (q *writeQueue) Less(i, j int) bool {
	a, b := (*q)[i].Transfer, (*q)[j].Transfer
	return cmp.Or(cmp.Compare(a.spec.Class, b.spec.Class), cmp.Compare(a.rank, b.rank), cmp.Compare((*q)[i].sequence, (*q)[j].sequence)) < 0
}

func (q *writeQueue) Swap(i, j int) {
	writes := *q
	writes[i], writes[j] = writes[j], writes[i]
	writes[i].index, writes[j].index = i, j
}

func (q *writeQueue) Push(value any) {
	added := value.(*Write)
	added.queue, added.index = q, len(*q)
	*q = append(*q, added)
}

func (q *writeQueue) Pop() any {
	lastIndex := len(*q) - 1
	removed := (*q)[lastIndex]
	(*q)[lastIndex], removed.queue = nil, nil
	*q = (*q)[:lastIndex]
	return removed
}
