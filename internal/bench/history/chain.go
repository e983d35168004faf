package history

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// chainBlock is a block of the chain that the honest stores served.
type chainBlock struct {
	block
	hash    digest
	logRoot digest // Of the log that ends with this block.
	state   *state
	// createdAfter is a time before which this block cannot have been committed.
	createdAfter time.Time
	// views holds the view of each task by index.
	views []*taskView
}

// assembleChain merges the blocks of all stores, and reports whether they form a chain to check.
func (c *checker) assembleChain() bool {
	genesisValidators, err := c.readGenesis()
	if err != nil {
		c.reportf(RuleRecord, "genesis file: %v", err)
		return false
	}
	copiesByHeight := c.collectBlocks()
	var log merkleTree
	for height := uint64(0); len(copiesByHeight[height]) > 0; height++ {
		current := &chainBlock{block: copiesByHeight[height][0].Block}
		current.hash = hashLeaf(current.Header)
		log.appendLeaf(current.hash)
		current.logRoot = log.computeRoot()
		if current.state = decodeBody[state](c, current.Header.State); current.state == nil {
			return false
		}
		if !c.decodeViews(current) {
			return false
		}
		if height > 0 {
			c.checkBlockCopies(current, copiesByHeight[height])
		} else if current.Header.Parent != c.networkID || current.Header.Validators != genesisValidators {
			c.reportf(RuleSingleChain, "block 0 does not name the network ID and the validators of the genesis file")
		}
		c.chain = append(c.chain, current)
	}
	c.Coverage.BlockCount = len(c.chain)
	if len(c.chain) == 0 {
		c.reportf(RuleRecord, "no honest store served block 0 and its state")
	}
	return len(c.chain) > 0
}

// decodeViews sets the views of current, and reports whether the record has their objects.
func (c *checker) decodeViews(current *chainBlock) bool {
	var err error
	if count := len(c.chain); count > 0 && c.chain[count-1].Header.State == current.Header.State {
		for _, view := range c.chain[count-1].views {
			current.views = append(current.views, new(*view))
		}
	} else if current.views, err = loadViews(current.state, func(hash digest, value any) error {
		return decodingMode.Unmarshal(c.record.Bodies[hash], value)
	}); err != nil {
		c.reportf(RuleRecord, "no honest store served the objects of the tasks of block %d: %v",
			current.Header.Height, err)
	}
	return err == nil
}

// readGenesis sets the network ID, and returns the hash of the first validator set.
func (c *checker) readGenesis() (digest, error) {
	if len(c.events[KindGenesis]) == 0 {
		return digest{}, errors.New("it was not recorded")
	}
	var file struct {
		NetworkID hexadecimalValue `json:"network_id"`
		Genesis   struct {
			Depots []struct {
				ValidatorKey hexadecimalValue `json:"validator_key"`
			}
		}
	}
	if err := json.Unmarshal(c.record.Bodies[c.events[KindGenesis][0].Hash], &file); err != nil {
		return digest{}, err
	}
	c.networkID = file.NetworkID
	validators := new(validatorSet)
	for _, depot := range file.Genesis.Depots {
		validators.Keys = append(validators.Keys, depot.ValidatorKey)
	}
	c.validatorSets[hashValue(validators)] = validators
	return hashValue(validators), nil
}

// hexadecimalValue is a hash or a key in JSON.
type hexadecimalValue [32]byte

func (v *hexadecimalValue) UnmarshalText(text []byte) error {
	if len(text) != 2*len(v) {
		return fmt.Errorf("%q does not have %d hexadecimal digits", text, 2*len(v))
	}
	_, err := hex.Decode(v[:], text)
	return err
}

// collectBlocks returns the distinct served copies of each height, which may differ in their certificates.
func (c *checker) collectBlocks() map[uint64][]*committedBlock {
	copiesByHeight := map[uint64][]*committedBlock{}
	isCollected := map[digest]bool{}
	for _, event := range c.events[KindStoreBlock] {
		if isCollected[event.Hash] {
			continue
		}
		isCollected[event.Hash] = true
		if committed := decodeBody[committedBlock](c, event.Hash); committed != nil {
			height := committed.Block.Header.Height
			copiesByHeight[height] = append(copiesByHeight[height], committed)
		}
	}
	return copiesByHeight
}

func (c *checker) checkBlockCopies(current *chainBlock, copies []*committedBlock) {
	height := current.Header.Height
	parent := c.chain[height-1]
	if current.Header.Parent != parent.hash || current.Header.TimeMs <= parent.Header.TimeMs {
		c.reportf(RuleSingleChain, "block %d does not follow the hash and time of block %d", height, height-1)
	}
	for _, committed := range copies {
		hash := hashLeaf(committed.Block.Header)
		if hash != current.hash {
			c.reportf(RuleSingleChain, "honest stores served both block %x and block %x at height %d", current.hash, hash, height)
		}
		var entries merkleTree
		for _, entry := range committed.Block.Entries {
			entries.appendLeaf(hashLeaf(entry))
		}
		if entries.computeRoot() != committed.Block.Header.EntriesRoot {
			c.reportf(RuleSingleChain, "the entries of block %d do not have its entries_root", height)
		}
		expectedVote := vote{Type: commitVoteType, Height: height, View: committed.Certificate.Vote.View, Block: hash}
		if err := c.verifyQuorum(height, committed.Certificate.Signatures, buildMessage("vote", c.networkID, expectedVote)); err != nil {
			c.reportf(RuleQuorum, "commit certificate of block %d: %v", height, err)
		}
	}
}

// verifyQuorum verifies signatures under the validator set that certifies the block at height. A
// height beyond the recorded chain uses the last known set.
func (c *checker) verifyQuorum(height uint64, signatures multiSignature, message []byte) error {
	parentHeight := min(max(height, 1), uint64(len(c.chain))) - 1
	validators := decodeCachedBody(c, c.validatorSets, c.chain[parentHeight].Header.Validators)
	if validators == nil {
		return errors.New("its validator set is unknown")
	}
	return signatures.verifySignatures(validators.Keys, message, computeQuorum(listKeyHolders(validators.Keys)))
}

// checkCheckpoint checks a checkpoint that the client or store of event accepted.
func (c *checker) checkCheckpoint(event *Event, signed signedCheckpoint) {
	size := signed.Checkpoint.Size
	c.noteCommit(event, size)
	if size > uint64(len(c.chain)) && c.isBeforeFinalProbe(event.ReturnedAt) {
		c.reportf(RuleDurability, "%s accepted log size %d, but the honest stores end with size %d", event.Client, size, len(c.chain))
	}
	key := hashValue(signed)
	// The blocks that an interrupted probe did not read may have changed the validator keys.
	if c.verifiedCheckpoints[key] || c.Coverage.IsInterrupted && size-1 > uint64(len(c.chain)) {
		return
	}
	c.verifiedCheckpoints[key] = true
	if err := c.verifyQuorum(size-1, signed.Signatures, buildCheckpointBody(c.networkID, signed.Checkpoint)); err != nil {
		c.reportf(RuleQuorum, "%s accepted the checkpoint of size %d: %v", event.Client, size, err)
	}
	if size-1 < uint64(len(c.chain)) && c.chain[size-1].logRoot != signed.Checkpoint.Root {
		c.reportf(RuleSingleChain, "%s accepted root %x for size %d, but the chain has root %x",
			event.Client, signed.Checkpoint.Root, size, c.chain[size-1].logRoot)
	}
}

// isBeforeFinalProbe reports whether the final probe must have found what a client knew at instant.
func (c *checker) isBeforeFinalProbe(instant time.Time) bool {
	probes := c.events[KindStoreLedger]
	return len(probes) > 0 && instant.Add(propagationTimeout).Before(probes[0].InvokedAt)
}

// checkServedLedger checks the objects and summaries that each honest store served.
func (c *checker) checkServedLedger() {
	if len(c.events[KindStoreLedger]) == 0 && !c.Coverage.IsInterrupted {
		c.reportf(RuleRecord, "the record has no final probe")
	}
	for _, event := range c.events[KindStoreLedger] {
		if event.Failure != "" {
			c.reportf(RuleDurability, "%s did not serve the whole ledger after the faults: %s", event.Client, event.Failure)
		}
	}
	for _, event := range c.events[KindStoreObject] {
		if event.Failure == "" && event.Hash != event.Key {
			c.reportf(RuleSingleChain, "%s served bytes with hash %x as object %x", event.Client, event.Hash, event.Key)
		}
	}
	for _, event := range c.events[KindStoreSummary] {
		if expected := c.findTask(event.Task).findSummary(event.Round); event.Failure == "" && expected != nil &&
			event.Hash != hashValue(expected) {
			c.reportf(RuleOutcome, "%s served a summary of round %d that differs from the committed one", event.Client, event.Round)
		}
	}
}
