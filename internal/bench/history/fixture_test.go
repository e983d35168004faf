package history

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

// The tests use the product's ledger code to build their input; only they may import it.

const (
	testUnitCount = 6
	// failingProbeTimeout ends a final probe that can never complete.
	failingProbeTimeout = 2 * time.Second
)

// newTestConfig returns a schema with every kind of tensor that docs/model-formats.md distinguishes.
func newTestConfig() *protocol.Config {
	config := testchain.NewConfig(testUnitCount - 1)
	config.Parameters.L2Bounds = []protocol.Float32{protocol.NewFloat32(0.7), protocol.NewFloat32(30000)}
	config.Parameters.MinUpdates = 4
	config.Schema = protocol.Schema{
		Tensors: []protocol.TensorSpec{
			{Name: "bias", DataType: protocol.DataTypeF32, Shape: []uint32{7}},
			{Name: "count", DataType: protocol.DataTypeI64, Shape: []uint32{3}, Group: 1, IsNonNegative: true},
			{Name: "frozen", DataType: protocol.DataTypeF32, Shape: []uint32{1100}, Group: -1},
			{Name: "mask", DataType: protocol.DataTypeF32, Shape: []uint32{1100}, Group: -1, TensorSpecExtension: protocol.TensorSpecExtension{IsVerbatim: true}},
			{Name: "variance", DataType: protocol.DataTypeF32, Shape: []uint32{9}, Group: 1, IsNonNegative: true},
			{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{35, 31}},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "statistics"}},
	}
	return config
}

// buildLedger returns a ledger with every outcome, both exclusions, and a change of validators.
// Round 1 is an ordinary round of five updates, and round 2 has the exclusions.
func buildLedger() *testhistory.History {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: newTestConfig()})
	var earlierBlob []byte
	ledger.AppendRound(testhistory.Round{EditBlob: func(_ int, _ protocol.PublicKey, blob []byte) {
		for index := 2; index < len(blob); index += 3 {
			if index%chunkSize >= 2 {
				blob[index] = -blob[index]
			}
		}
		earlierBlob = blob
	}})
	ledger.AppendRound(testhistory.Round{EditBlob: func(position int, _ protocol.PublicKey, blob []byte) {
		switch position {
		case 0:
			blob[1] = 0xff
		case 1:
			copy(blob, earlierBlob)
		}
	}})
	ledger.AppendRound(testhistory.Round{UpdateCount: 3})
	ledger.AppendRound(testhistory.Round{IsAbandoned: true})
	ledger.AppendNext(ledger.SignDepotReplacement(2, "replacement"))
	ledger.AppendRound(testhistory.Round{PublicationDelay: 25_000})
	ledger.AppendRounds(1)
	return ledger
}

// testRun is a ledger with the record of its stores and clients.
type testRun struct {
	ledger *testhistory.History
	*Record
}

// recordRun probes ledger through filter, and adds a unit with an offer, a download and a receipt
// for each update, and a reader that follows every block. Clients act at the time of the block.
func recordRun(t *testing.T, ledger *testhistory.History, filter testhistory.Filter, probeTimeout time.Duration) *testRun {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
	defer cancel()
	return recordRunUntil(t.Context(), ctx, t, ledger, filter)
}

// recordRunUntil is recordRun with the contexts of Prober.RunFinalProbe.
func recordRunUntil(
	ctx, recovery context.Context, t *testing.T, ledger *testhistory.History, filter testhistory.Filter,
) *testRun {
	t.Helper()
	directory := t.TempDir()
	recorder := requireValue(CreateRecorder(directory, "test"))
	recorder.Append(Event{Kind: KindGenesis, Body: requireValue(ledger.Network.FormatFile())})
	for height := uint64(1); height < uint64(len(ledger.Blocks)); height++ {
		recordClients(recorder, ledger, height)
	}
	url, stores := ledger.StartServer(t, filter), make([]Store, max(depotCount, ledger.Chain.GetSnapshot().GetCommittee().Len()))
	for index := range stores {
		stores[index] = Store{Depot: index, Name: "store", URL: url}
	}
	NewProber(http.DefaultClient, recorder, stores).RunFinalProbe(ctx, recovery, stores)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	run := &testRun{ledger, requireValue(ReadRecord(requireValue(filepath.Glob(filepath.Join(directory, "*"+FileExtension)))))}
	run.moveProbesToLedgerTime()
	return run
}

func recordClients(recorder *Recorder, ledger *testhistory.History, height uint64) {
	block := &ledger.Blocks[height].Block
	now := block.Header.Time.ToTime()
	recorder.Append(Event{Kind: KindHead, Client: "reader", ReturnedAt: now, Body: protocol.Encode(ledger.GetHead(height + 1))})
	for index, entry := range block.Entries {
		if entry.Update == nil {
			continue
		}
		offered := &entry.Update.Envelope.Envelope
		event := Event{Client: offered.Unit.String(), ReturnedAt: now, Round: offered.Round, IsHonest: offered.Round != 2}
		download, offer, receipt := event, event, event
		download.Kind, download.Hash = KindDownload, offered.BaseModel
		offer.Kind, offer.Body = KindOffer, protocol.Encode(offered)
		receipt.Kind, receipt.Body = KindReceipt, protocol.Encode(ledger.GetReceipt(height, index, height+1))
		for _, event := range []Event{download, offer, receipt} {
			recorder.Append(event)
		}
	}
}

// moveProbesToLedgerTime dates the probes 10 s after the last block, whose time is fictitious.
func (r *testRun) moveProbesToLedgerTime() {
	probeTime := r.getBlockTime(len(r.ledger.Blocks) - 1).Add(10 * time.Second)
	for _, event := range r.Events {
		if event.Client == "store" {
			event.InvokedAt, event.ReturnedAt = probeTime, probeTime
		}
	}
}

func (r *testRun) getBlockTime(height int) time.Time {
	return r.ledger.Blocks[height].Block.Header.Time.ToTime()
}

// clone returns a run whose events and bodies can be replaced.
func (r *testRun) clone() *testRun {
	record := &Record{Bodies: maps.Clone(r.Bodies)}
	for _, event := range r.Events {
		record.Events = append(record.Events, new(*event))
	}
	return &testRun{r.ledger, record}
}

func (r *testRun) listEvents(kind Kind) []*Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(event *Event) bool { return event.Kind != kind })
}

func (r *testRun) addEvent(event Event, body any) {
	if body != nil {
		event.Hash = hashValue(body)
		r.Bodies[event.Hash] = encode(body)
	}
	event.InvokedAt = cmp.Or(event.InvokedAt, event.ReturnedAt)
	r.Events = append(r.Events, &event)
}

func readBody[T any](r *testRun, hash digest) *T {
	value := new(T)
	if err := decode(r.Bodies[hash], value); err != nil {
		panic(err)
	}
	return value
}

// editBody changes a body but keeps its hash, as if the network had committed the changed value.
func editBody[T any](r *testRun, hash digest, edit func(*T)) {
	value := readBody[T](r, hash)
	edit(value)
	r.Bodies[hash] = encode(value)
}

func (r *testRun) getBlockHash(height uint64) digest { return hashValue(readBlock(r, height)) }

func readBlock(r *testRun, height uint64) (value committedBlock) {
	if err := decode(protocol.Encode(r.ledger.Blocks[height]), &value); err != nil {
		panic(err)
	}
	return value
}

func (r *testRun) editBlock(height uint64, edit func(*committedBlock)) {
	editBody(r, r.getBlockHash(height), edit)
}

func (r *testRun) editFirstUpdate(edit func(*availabilityCertificate)) {
	r.editBlock(2, func(committed *committedBlock) { edit(committed.Block.Entries[0].Update) })
}

func (r *testRun) editState(height uint64, edit func(*state)) {
	editBody(r, r.ledger.Blocks[height].Block.Header.State, edit)
}

func (r *testRun) editSummary(index int, edit func(*summary)) {
	editBody(r, protocol.HashValue(&r.ledger.Summaries[index]), edit)
}

func (r *testRun) editManifest(index int, edit func(*manifest)) {
	editBody(r, r.ledger.Summaries[index].Manifest, edit)
}

func (r *testRun) editFirstReceipt(edit func(*receipt)) {
	editBody(r, r.listEvents(KindReceipt)[0].Hash, edit)
}

func (m *multiSignature) dropLastSignature() {
	signers := listDepots(m.Signers)
	m.Signers, m.Signatures = m.Signers&^(1<<signers[len(signers)-1]), m.Signatures[:len(signers)-1]
}

// The thresholds of the fixture.
const depotCount, maxFaultCount, quorumSize = 7, 2, 5
