package history

import (
	"slices"
	"sort"
)

func (c *checker) indexOffers() {
	for _, event := range c.events[KindOffer] {
		if offered := decodeBody[envelope](c, event.Hash); offered != nil && c.offers[*offered] == nil {
			c.offers[*offered] = event
		}
	}
}

// checkHeads checks every head that a client accepted or an honest store served.
func (c *checker) checkHeads() {
	for _, event := range slices.Concat(c.events[KindHead], c.events[KindStoreHead]) {
		if event.Failure != "" {
			continue
		}
		accepted, isFirstUse := c.decodeHead(event)
		if accepted == nil {
			continue
		}
		c.Coverage.HeadCount++
		c.noteCommit(event, accepted.Signed.Checkpoint.Size)
		if isFirstUse {
			c.checkHead(event, accepted)
		}
	}
}

func (c *checker) decodeHead(event *Event) (accepted *head, isFirstUse bool) {
	_, isDecoded := c.heads[event.Hash]
	return decodeCachedBody(c, c.heads, event.Hash), !isDecoded
}

func (c *checker) checkHead(event *Event, accepted *head) {
	c.checkCheckpoint(event, accepted.Signed)
	last, checkpoint := accepted.Last, accepted.Signed.Checkpoint
	if !isIncluded(hashLeaf(last.Header), checkpoint.Size-1, checkpoint.Size, last.Proof, checkpoint.Root) || hashValue(last.State) != last.Header.State {
		c.reportf(RuleSingleChain, "%s accepted a header or state that the checkpoint of size %d does not prove", event.Client, checkpoint.Size)
	}
}

// checkMonotonicHeights checks that no operation of a client returns a smaller log than an
// operation that had returned before its invocation.
func (c *checker) checkMonotonicHeights() {
	type observation struct {
		event   *Event
		maxSize uint64 // Of this and all earlier observations of the client.
	}
	observationsByClient := map[string][]observation{}
	for _, event := range c.events[KindHead] {
		accepted, _ := c.decodeHead(event)
		if accepted == nil {
			continue
		}
		size, earlier := accepted.Signed.Checkpoint.Size, observationsByClient[event.Client]
		count := sort.Search(len(earlier), func(index int) bool { return !earlier[index].event.ReturnedAt.Before(event.InvokedAt) })
		if count > 0 && earlier[count-1].maxSize > size {
			c.reportf(RuleMonotonicHeight, "%s accepted log size %d after size %d", event.Client, size, earlier[count-1].maxSize)
		}
		if len(earlier) > 0 {
			size = max(size, earlier[len(earlier)-1].maxSize)
		}
		observationsByClient[event.Client] = append(earlier, observation{event, size})
	}
}

func (c *checker) checkReceipts() {
	for _, event := range c.events[KindReceipt] {
		saved := decodeBody[receipt](c, event.Hash)
		if saved == nil {
			continue
		}
		c.Coverage.ReceiptCount++
		c.checkCheckpoint(event, saved.Signed)
		if defect := c.findReceiptDefect(event, saved); defect != "" {
			c.reportf(RuleReceipt, "%s accepted a receipt for round %d: %s", event.Client, saved.Certificate.Signed.Envelope.Round, defect)
		}
	}
}

func (c *checker) findReceiptDefect(event *Event, saved *receipt) string {
	envelope, header, checkpoint := saved.Certificate.Signed.Envelope, saved.Header, saved.Signed.Checkpoint
	if offer := c.offers[envelope]; offer == nil || offer.Client != event.Client {
		return "the client did not offer its envelope"
	}
	if !isIncluded(hashLeaf(entry{Update: &saved.Certificate}), uint64(saved.EntryIndex), uint64(header.EntryCount), saved.EntryProof, header.EntriesRoot) {
		return "its entry proof is invalid"
	}
	if !isIncluded(hashLeaf(header), header.Height, checkpoint.Size, saved.HeaderProof, checkpoint.Root) {
		return "its header proof is invalid"
	}
	if header.Height >= uint64(len(c.chain)) {
		return "" // checkCheckpoint reports it unless it was issued during or after the final probe.
	}
	history := c.findRound(envelope)
	if c.chain[header.Height].hash != hashLeaf(header) || history == nil {
		return "its block is not in the chain"
	}
	if history.manifest != nil && !history.manifest.hasUpdate(envelope) {
		return "the manifest lacks the update"
	}
	return ""
}

func (m *manifest) hasUpdate(offered envelope) bool {
	index, isFound := slices.BinarySearchFunc(m.Updates, offered.Unit, func(update committedUpdate, key publicKey) int {
		return compareKeys(update.Unit, key)
	})
	return isFound && m.Updates[index].Blob == offered.Blob
}

func (c *checker) checkClosings() {
	for _, event := range c.events[KindClosing] {
		offered := decodeBody[envelope](c, event.Hash)
		if offered == nil {
			continue
		}
		c.Coverage.ClosingCount++
		history := c.findRound(*offered)
		if history == nil {
			continue
		}
		if update := history.updates[offered.Unit]; update != nil && update.Signed.Envelope == *offered {
			c.reportf(RuleClosing, "%s was told that round %d closed without its update, which is committed", event.Client, offered.Round)
		}
		isPremature := history.cutoffHeight == 0 && c.isBeforeFinalProbe(event.ReturnedAt) ||
			history.cutoffHeight != 0 && event.ReturnedAt.Before(c.chain[history.cutoffHeight].createdAfter)
		if isPremature {
			c.reportf(RuleClosing, "%s was told that round %d was closed while it was open", event.Client, offered.Round)
		}
	}
}

// checkDownloads accepts the result of a round only if it became a candidate or was released.
func (c *checker) checkDownloads() {
	releaseFiles := map[uint64][]digest{}
	for _, block := range c.chain {
		for _, view := range block.views {
			state := getField[release](view.Extension, stateReleaseKey)
			for _, model := range []roundModel{state.Candidate.Model, state.Released} {
				if !slices.Contains(releaseFiles[model.Round], model.Model.Model) {
					releaseFiles[model.Round] = append(releaseFiles[model.Round], model.Model.listFiles()...)
				}
			}
		}
	}
	for _, event := range c.events[KindDownload] {
		rounds, files := c.listRounds(event.Round), releaseFiles[event.Round]
		for _, history := range rounds {
			files = slices.Concat(files, history.BaseModel.listFiles(),
				getField[[]digest](history.BaseModel.Extension, ditheredHashesKey))
		}
		if len(rounds) > 0 {
			isDueCopy := c.dueCopies[dueCopy{event.Round, event.Hash}]
			if c.Coverage.DownloadCount++; !slices.Contains(files, event.Hash) && !isDueCopy {
				c.reportf(RuleDownload, "%s accepted a file with hash %x as the candidate or base model of round %d", event.Client, event.Hash, event.Round)
			}
		}
	}
}
