//go:build external

package differential

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var mutationSeedCount = flag.Uint64("mutation-seed-count", 4, "number of histories with mutated blocks")

// The verdicts of a block. Any invalid entry also gives a wrong state hash, so the stage of a refusal must agree too.
const (
	verdictAccepted = "accepted"
	verdictEntry    = "entry"
	verdictHeader   = "header"
)

const blockVerdictScript = `
import copy, sys, traceback
from pathlib import Path
from fedledger_audit.chain import start_chain
from fedledger_audit.codec import decode
from fedledger_audit.errors import VerificationError
from fedledger_audit.ledger_records import Block
from fedledger_audit.validation import parse_genesis_file
chain = start_chain(parse_genesis_file(Path(sys.argv[1]).read_bytes()))
for line in sys.stdin:
    command, data = line.split()
    if command == "commit":
        chain.apply_block(decode(Block, bytes.fromhex(data)))
        continue
    try:
        copy.deepcopy(chain).apply_block(decode(Block, bytes.fromhex(data)))
        print("accepted")
    except VerificationError as error:
        names = {frame.name for frame in traceback.extract_tb(error.__traceback__)}
        print("entry" if names & {"_apply_entry", "decode"} else "header", ascii(str(error)))
    except Exception as error:
        print("crash", ascii(error))
`

type blockTrial struct {
	block   protocol.Block
	verdict string
	err     error
}

// blockMutator extends a history, and tries mutated blocks at each height.
type blockMutator struct {
	*testhistory.History
	random *rand.Rand
	// hasTasks makes most entries those of a random task.
	hasTasks bool
	// hasDepotChanges makes most entries concern the members.
	hasDepotChanges bool
	// hasEvaluators makes most entries verdicts, or changes of evaluators.
	hasEvaluators bool
	// script has the blocks up to scriptHeight, and the trials between them.
	script       bytes.Buffer
	scriptHeight uint64
	trials       []blockTrial
}

var entryErrorPattern = regexp.MustCompile(`: entry \d+: `)

func (m *blockMutator) addTrial(block protocol.Block) {
	for ; m.scriptHeight < m.Chain.GetSnapshot().Header.Height; m.scriptHeight++ {
		fmt.Fprintf(&m.script, "commit %x\n", protocol.Encode(&m.Blocks[m.scriptHeight+1].Block))
	}
	encoded, trial := protocol.Encode(&block), blockTrial{block: block, verdict: verdictEntry}
	fmt.Fprintf(&m.script, "try %x\n", encoded)
	_, trial.err = protocol.Decode[protocol.Block](encoded)
	for index := range block.Entries {
		trial.err = cmp.Or(trial.err, chain.VerifyEntrySignatures(m.Network.ID, m.Chain.GetSnapshot().StoreKeys, &block.Entries[index]))
	}
	if trial.err == nil {
		if _, trial.err = m.Chain.Verify(&block, chain.VerifyEntrySignatures); trial.err == nil {
			trial.verdict = verdictAccepted
		} else if !entryErrorPattern.MatchString(trial.err.Error()) {
			trial.verdict = verdictHeader
		}
	}
	m.trials = append(m.trials, trial)
}

// drawEndpointsChange returns a change of depot 0 or 1, or its replacement, with the base that its author has seen.
func (m *blockMutator) drawEndpointsChange() protocol.Entry {
	snapshot, depotIndex := m.Chain.GetSnapshot(), m.random.IntN(2)
	if m.CountDepots() != protocol.DefaultDepotCount {
		depotIndex *= m.CountDepots() - 1 // The last depot changes the length of depot_sequences.
	}
	depot := snapshot.Roster[depotIndex]
	baseEndpoints := protocol.HashValue(&depot.Endpoints)
	depot.Endpoints.ValidatorAddress = fmt.Sprint("moved.invalid:", 1+m.random.IntN(3))
	action := protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: depot.Endpoints}}
	if m.random.IntN(2) == 0 {
		action = protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}}
	}
	entry := m.SignProposal(action)
	if proposal := &entry.Proposal.Proposal; m.random.IntN(4) > 0 {
		proposal.BaseEndpoints, proposal.ExpiryRound = baseEndpoints, snapshot.State.Round.Number+m.random.Uint64N(2)
	}
	return entry
}

// drawEntry returns an entry that is valid in some phase of the current round.
func (m *blockMutator) drawEntry(time protocol.Timestamp) (entry protocol.Entry) {
	task := m.Ledger
	if m.hasTasks {
		task = m.SelectTask(drawElement(m.random, m.Chain.GetSnapshot().ListTaskNames()))
	}
	snapshot := task.GetView()
	switch kind := m.random.IntN(12); {
	case m.hasEvaluators && kind > 3:
		entry = m.DrawEvaluatorEntry(m.random)
	case m.hasDepotChanges && kind > 3:
		entry = m.DrawDepotProposal(m.random)
	case kind < 3 && len(snapshot.Sample) > 0:
		entry = drawElement(m.random, task.CertifyUpdates(len(snapshot.Sample)))
	case kind == 3:
		entry = task.CertifyModel(testchain.DeriveModel(snapshot.State.Round.Number))
	case m.hasTasks && kind < 11:
		entry = m.DrawTaskProposal(m.random, func(*protocol.Config) protocol.ModelHashes {
			return testchain.DeriveModel(0)
		})
	case kind == 4:
		entry = m.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: snapshot.State.Round.Number}})
	case kind < 7:
		entry = m.drawEndpointsChange()
	case kind == 7:
		entry = m.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: m.UnitKeys[0].GetPublicKey(), SwapsPerDay: m.random.Uint32N(2)}})
	default:
		entry = m.SignProposal(drawAction(m.History, m.random))
	}
	if entry.Proposal != nil && m.random.IntN(6) == 0 {
		entry.Proposal.Proposal.ExpiryTime = time - protocol.Timestamp(m.random.IntN(2))
	}
	m.RenewSignatures(&entry)
	return entry
}

func (m *blockMutator) drawTime() protocol.Timestamp {
	snapshot := m.Chain.GetSnapshot()
	deadline := snapshot.State.Round.Deadline
	return max(snapshot.Header.Time+1, drawElement(m.random, []protocol.Timestamp{0, 0, 0, 0, 0, 0, deadline - 1, deadline, deadline + 70_000}))
}

func (m *blockMutator) addRandomTrial() {
	time, keys := m.drawTime(), listKnownKeys(m.Chain.GetSnapshot().Roster, m.UnitKeys[:12])
	entries := []protocol.Entry{m.drawEntry(time)}
	switch kind := m.random.IntN(10); kind {
	case 0:
		block := *m.BuildNext(time, entries...).Block
		original := block.Header
		block.Header.SeedProof = slices.Clone(original.SeedProof)
		mutateValue(m.random, &block.Header, keys)
		block.Header.EntryCount, block.Header.EntriesRoot = original.EntryCount, original.EntriesRoot // Python checks them with the certificate.
		if protocol.CheckVersion("header", block.Header.Version, protocol.LatestVersion) == nil {     // Python checks it while it decodes.
			m.addTrial(block)
		}
		return
	case 1, 2:
		entries = append(entries, drawElement(m.random, []protocol.Entry{entries[0], m.drawEntry(time), m.drawEntry(time), m.drawEntry(time)}))
	case 3:
	default:
		entries[0] = *testutil.RequireValue(protocol.Decode[protocol.Entry](protocol.Encode(&entries[0]))) // It shares slices with the chain.
		mutateValue(m.random, cmp.Or[any](nonNil(entries[0].Update), nonNil(entries[0].Model), nonNil(entries[0].Evaluation), entries[0].Proposal), keys)
		if kind > 4 {
			m.RenewSignatures(&entries[0])
		}
	}
	block := *m.BuildNext(time, entries...).Block
	if !bytes.Equal(protocol.Encode(block.Entries), protocol.Encode(entries)) {
		block.Header.State = protocol.Hash{} // No valid header is known.
	}
	block.Entries = entries
	m.addTrial(block)
}

func nonNil[T any](pointer *T) any {
	if pointer == nil {
		return nil
	}
	return pointer
}

// compareVerdicts requires that Python judges each trial as Go did, and returns the count of each verdict.
func (m *blockMutator) compareVerdicts(t *testing.T) map[string]int {
	output, err := runPython(m.script.Bytes(), "-c", blockVerdictScript, writeGenesis(t, m.History))
	testutil.RequireNoError(t, err)
	lines, counts := strings.Split(strings.TrimSpace(output), "\n"), map[string]int{}
	testutil.RequireEqual(t, "number of verdicts", len(lines), len(m.trials))
	for index, trial := range m.trials {
		if counts[trial.verdict]++; !strings.HasPrefix(lines[index], trial.verdict) {
			t.Errorf("block %d has the verdict %s in Go (%v), and %s in Python; its entries are %x",
				trial.block.Header.Height, trial.verdict, trial.err, lines[index], protocol.Encode(trial.block.Entries))
		}
	}
	testutil.RequireEqual(t, "number of distinct verdicts", len(counts), 3)
	return counts
}

// Most histories reach version 5. Each one runs a second time with tasks. The last ones have other depot counts, and
// the last two of those change them. Further ones have delays.
func TestExternalAuditorsRefuseTheSameBlocks(t *testing.T) {
	const stepCount, trialsPerStep = 100, 12
	depotCounts := append(slices.Repeat([]int{protocol.DefaultDepotCount}, 2*int(*mutationSeedCount)), 5, 4, 16, 9, 4, 6)
	for index, depotCount := range append(depotCounts, slices.Repeat([]int{protocol.DefaultDepotCount}, int(*mutationSeedCount)/2)...) {
		hasDelays := index >= len(depotCounts)
		seed, hasTasks := uint64(index/2), index%2 == 1 || hasDelays
		if hasDelays {
			seed = uint64(index)
		}
		t.Run(fmt.Sprint(seed, hasTasks, depotCount), func(t *testing.T) {
			t.Parallel()
			version, config := []uint64{4, 3, 5, 1, 4, 2}[seed%6], testchain.NewConfig(8)
			config.Schema.Tensors[0].Shape = []uint32{2500}
			options := testchain.Options{Version: version, UnitCount: 12, Config: config}
			if hasTasks {
				options.Version, options.UnitCount, config.Parameters.SampleSize = protocol.Version5-seed%2, 30, 3
				config.Parameters.MinUpdates = 1
			}
			if depotCount != protocol.DefaultDepotCount {
				options.Version, options.DepotCount = protocol.Version5, depotCount
			}
			m := &blockMutator{History: testhistory.New(options), hasTasks: hasTasks,
				hasDepotChanges: index >= len(depotCounts)-2 && !hasDelays, random: rand.New(rand.NewPCG(seed, 1))}
			m.AddKeys(delegateKey)
			m.DrawsDelays = hasDelays
			m.AppendRound(testhistory.Round{
				IsEmpty: true, Proposals: []protocol.Action{{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 2}}},
			})
			for step := range stepCount {
				for range trialsPerStep {
					m.addRandomTrial()
				}
				if snapshot := m.Chain.GetSnapshot(); step%25 == 24 && snapshot.State.Version < protocol.LatestVersion && snapshot.Governance.Upgrade.Version == 0 {
					m.AppendUpgrade()
				}
				appendRandomProposals(m.History, m.random, 0)
				time := m.drawTime()
				m.Append(time, m.BuildNext(time, m.drawEntry(time), m.drawEntry(time), m.drawEntry(time)).Block.Entries...)
			}
			counts := m.compareVerdicts(t)
			if m.hasDepotChanges && m.Chain.GetSnapshot().Governance.DepotChangeRound == 0 {
				t.Error("no change of depots took effect")
			}
			t.Logf("final version %d, tasks %v, verdicts %v", m.Chain.GetSnapshot().State.Version,
				m.Chain.GetSnapshot().ListTaskNames(), counts)
		})
	}
}
