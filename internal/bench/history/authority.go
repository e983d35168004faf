package history

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const (
	actionReplaceDepot   = 4
	actionSetDelegate    = 7
	actionSwapUnit       = 8
	actionSetEndpoints   = 11
	actionUpgrade        = 12
	actionSupportUpgrade = 13

	// keyExpiryTime is a key in the extension of a proposal.
	keyExpiryTime = 2
)

// authorities is what the proposals so far say about who may sign the next, by the checker's own rules.
type authorities struct {
	// The sequences are those of the last proposals. upgradeSequence is that of the last upgrade.
	operatorSequence, upgradeSequence uint64
	depotSequences                    [maxDepotCount]uint64
	delegates                         map[publicKey]*delegate
	// depotChange is nil unless one is pending. nextNames holds the names of the depots after the pending replacements.
	depotChange *depotChange
	nextNames   [maxDepotCount]string
}

type delegate struct {
	sequence uint64
	// canSwap becomes canSwapInNextRound when a round opens.
	canSwap, canSwapInNextRound bool
}

// checkProposals checks the signatures, sequence number and expiry of each proposal of current. depots is the roster of before.
func (c *checker) checkProposals(before *state, current *chainBlock, depots *roster) {
	if before.Round.OpenHeight+1 == current.Header.Height {
		clear(c.authorities.nextNames[:])
		for index, depot := range (*depots)[:min(len(*depots), maxDepotCount)] {
			c.authorities.nextNames[index] = depot.Name
		}
	}
	for _, entry := range current.Entries {
		if entry.Proposal == nil {
			continue
		}
		proposal := &entry.Proposal.Proposal
		keys, threshold, err := c.authorities.applyProposal(proposal, *depots)
		if err == nil {
			err = verifyKeySignatures(entry.Proposal.Signatures, keys, threshold, buildMessage("proposal", c.networkID, proposal))
		}
		expiryTimeMs := getField[int64](proposal.Extension, keyExpiryTime)
		if proposal.ExpiryRound < before.Round.Number || expiryTimeMs != 0 && expiryTimeMs < current.Header.TimeMs {
			err = errors.New("it has expired")
		}
		if err != nil {
			c.reportf(RuleAuthority, "proposal in block %d: %v", current.Header.Height, err)
		}
	}
	if current.state.Round.Number != before.Round.Number {
		for _, delegate := range c.authorities.delegates {
			delegate.canSwap = delegate.canSwapInNextRound
		}
	}
}

// applyProposal uses the sequence number of p, and returns the keys of which threshold must sign it.
func (a *authorities) applyProposal(p *proposal, depots roster) (keys []publicKey, threshold int, err error) {
	actions := slices.Collect(maps.Keys(p.Action))
	if len(actions) != 1 {
		return nil, 0, fmt.Errorf("it has %d actions, expected 1", len(actions))
	}
	action, lastSequence, threshold := actions[0], &a.operatorSequence, 1
	switch action {
	case actionSetEndpoints, actionSupportUpgrade:
		depotIndex := getElement[uint8](p.Action[action], 0)
		if listMembers(depots)>>depotIndex&1 == 0 {
			return nil, 0, fmt.Errorf("it names depot %d", depotIndex)
		}
		keys, lastSequence = []publicKey{depots[depotIndex].OperatorKey}, &a.depotSequences[depotIndex]
		if action == actionSupportUpgrade {
			keys, lastSequence = []publicKey{depots[depotIndex].ValidatorKey}, new(a.upgradeSequence-1)
		}
	case actionSupportDepotChange:
		depotIndex, change := getElement[uint8](p.Action[action], 0), a.depotChange
		if change == nil || change.supporters>>depotIndex&1 == 1 {
			return nil, 0, fmt.Errorf("no change awaits the support of depot %d", depotIndex)
		} else if change.joining != nil && int(depotIndex) == change.index {
			keys = []publicKey{change.joining.ValidatorKey}
		} else if listMembers(depots)>>depotIndex&1 == 1 {
			keys = []publicKey{depots[depotIndex].ValidatorKey}
		}
		change.supporters, lastSequence = change.supporters|1<<depotIndex, new(change.sequence-1)
	case actionSwapUnit:
		key := getElement[publicKey](p.Action[action], 0)
		if a.delegates[key] == nil || !a.delegates[key].canSwap {
			return nil, 0, fmt.Errorf("key %x is no delegate in this round", key)
		}
		keys, lastSequence = []publicKey{key}, &a.delegates[key].sequence
	default:
		threshold = computeQuorum(listMembers(depots))
		for _, depotIndex := range listDepots(listMembers(depots)) {
			keys = append(keys, depots[depotIndex].OperatorKey)
		}
		a.applyOperatorAction(action, p)
	}
	if p.Sequence != *lastSequence+1 {
		err = fmt.Errorf("its sequence number is %d, expected %d", p.Sequence, *lastSequence+1)
	}
	*lastSequence = p.Sequence
	return keys, threshold, err
}

func (a *authorities) applyOperatorAction(action int, p *proposal) {
	switch action {
	case actionUpgrade:
		a.upgradeSequence = p.Sequence
	case actionReplaceDepot:
		depotIndex := getElement[uint8](p.Action[action], 0) % maxDepotCount
		a.nextNames[depotIndex] = getElement[depot](p.Action[action], 1).Name
	case actionAddDepot, actionRemoveDepot:
		a.applyDepotAction(action, p.Action[action], p.Sequence)
	case actionSetDelegate:
		key := getElement[publicKey](p.Action[action], 0)
		if a.delegates[key] == nil {
			a.delegates[key] = &delegate{}
		}
		a.delegates[key].canSwapInNextRound = getElement[uint32](p.Action[action], 1) > 0
	}
}

// getElement returns the field of structure at index, or the zero value if it is absent or has another type.
func getElement[T any](structure cbor.RawMessage, index int) (value T) {
	var fields []cbor.RawMessage
	if cbor.Unmarshal(structure, &fields) == nil && index < len(fields) {
		_ = cbor.Unmarshal(fields[index], &value)
	}
	return value
}

func verifyKeySignatures(signatures []keySignature, keys []publicKey, threshold int, message []byte) error {
	if len(signatures) < threshold {
		return fmt.Errorf("%d signatures are below the threshold of %d", len(signatures), threshold)
	}
	for index, signature := range signatures {
		switch {
		case !slices.Contains(keys, signature.Key):
			return fmt.Errorf("key %x has no authority for it", signature.Key)
		case index > 0 && compareKeys(signatures[index-1].Key, signature.Key) >= 0:
			return fmt.Errorf("key %x is repeated or out of order", signature.Key)
		case !ed25519.Verify(signature.Key[:], message, signature.Signature[:]):
			return fmt.Errorf("the signature of key %x is invalid", signature.Key)
		}
	}
	return nil
}
