package golden

import (
	"log/slog"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newFinalFixture returns a fixture with the data directories at the end of the ledger of version 5.
func newFinalFixture(t *testing.T) *fixture {
	f := newFixture(t, protocol.Version5)
	for _, name := range []string{"validator", "store", "unit"} {
		testutil.RequireNoError(t, os.RemoveAll(f.getPath(name)))
		testutil.RequireNoError(t, os.Rename(f.getPath("final/"+name), f.getPath(name)))
	}
	testutil.RequireNoError(t, os.Chmod(f.getPath("unit/unit.key"), 0o600))
	return f
}

// recordFields adds the fields of version 5 in the type of value to isSet, with true for those that value sets.
func recordFields(isSet map[string]bool, value reflect.Value) {
	switch valueType := value.Type(); value.Kind() {
	case reflect.Pointer:
		if recordFields(isSet, reflect.Zero(valueType.Elem())); !value.IsNil() {
			recordFields(isSet, value.Elem())
		}
	case reflect.Slice:
		recordFields(isSet, reflect.Zero(valueType.Elem()))
		for index := 0; index < value.Len() && valueType.Elem().Kind() == reflect.Struct; index++ {
			recordFields(isSet, value.Index(index))
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if name := valueType.Name() + "." + field.Name; field.Tag.Get("version") == "5" {
				isSet[name] = isSet[name] || !member.IsZero()
			}
			recordFields(isSet, member)
		}
	}
}

// Both auditors verify the archive, whose blocks are the first ones of the final validator.
func TestArchivedLedgerSetsEveryFieldOfVersion5(t *testing.T) {
	f := newFinalFixture(t)
	head := testutil.RequireValue(f.openClient(f.getPath("archive"), "").Sync(t.Context())).View.Head.Last.Header
	logger := slog.New(slog.DiscardHandler)
	db := testutil.RequireValue(ledgerdb.Open(vfs.Default, f.getPath("validator/ledger"), f.network, logger))
	replayed, _ := chain.New(f.network)
	isSet, lastHeight := map[string]bool{}, db.GetSize()-1
	for height := uint64(1); height <= lastHeight; height++ {
		block := &testutil.RequireValue(db.GetBlock(height)).Block
		result := testutil.RequireValue(replayed.Verify(block, chain.VerifyEntrySignatures))
		if replayed.Commit(result); height > head.Height {
			continue
		} else if height == head.Height {
			testutil.RequireEqual(t, "last block of the archive", result.Snapshot.BlockHash, head.ComputeHash())
		}
		values := []any{block, result.AllSummaries, result.Snapshot.State, result.Snapshot.Governance}
		for _, view := range result.Snapshot.ListTasks() {
			values = append(values, view.State, view.Config)
		}
		for _, manifest := range result.Manifests {
			values = append(values, manifest)
		}
		for _, value := range values {
			recordFields(isSet, reflect.ValueOf(value))
		}
	}
	testutil.RequireNoError(t, db.Close())
	fieldCount := len(isSet)
	maps.DeleteFunc(isSet, func(_ string, isCovered bool) bool { return isCovered })
	if len(isSet) > 0 || fieldCount < 45 {
		t.Errorf("no block sets %q, of %d fields", slices.Sorted(maps.Keys(isSet)), fieldCount)
	}

	instance := testutil.RequireValue(f.openValidator())
	f.startDaemon(instance.Run)
	testutil.RequireEqual(t, "height of the validator", instance.GetStatus().Height, lastHeight)
}

func TestFinalStoreServesEveryTaskAndADelayedModel(t *testing.T) {
	f := newFinalFixture(t)
	listener := f.openListener()
	f.startDaemon(testutil.RequireValue(f.openStore(listener)).Run)
	reader := f.openClient("https://"+listener.Addr().String(), "")
	var blobCount int
	for _, name := range []protocol.TaskName{protocol.DefaultTask, "second", "listed", "fraction"} {
		testutil.RequireValue(audit.Run(t.Context(), reader, audit.Options{Task: name, IsLedgerOnly: true}))
		task := reader.SelectTask(name)
		view := testutil.RequireValue(task.Sync(t.Context())).View
		released := view.GetReleasedModel()
		testutil.RequireValue(task.GetModel(t.Context(), client.ModelFile{Hash: released.Model.Model, Config: released.Config}))
		for _, summary := range testutil.RequireValue(reader.ListLastSummaries(t.Context(), view, 4)) {
			if summary.CommittedCount == 0 || view.GetState().HasExpiredBlobs(&summary) {
				continue
			}
			blob := make([]byte, testutil.RequireValue(reader.GetConfig(t.Context(), summary.Config)).Schema.GetBlobSize())
			for _, update := range testutil.RequireValue(task.GetManifest(t.Context(), summary.Round)).Updates {
				if update.Holders.Contains(depotIndex) {
					testutil.RequireNoError(t, task.GetBlob(t.Context(), summary.Round, &update, blob))
					blobCount++
				}
			}
		}
	}
	if blobCount == 0 {
		t.Error("the store holds no blob")
	}
	second := reader.SelectTask("second")
	view := testutil.RequireValue(second.Sync(t.Context())).View
	delayed := testutil.RequireValue(second.GetDelayedReplacement(t.Context(), view))
	testutil.RequireValue(second.GetModel(t.Context(), client.ModelFile{Hash: delayed.Model.Model, Config: delayed.Config}))
	base := testutil.RequireValue(reader.GetConfig(t.Context(), delayed.Config)).Schema.FrozenBase
	testutil.RequireValue(second.GetFrozenPiece(t.Context(), base, view.GetRound().Number, 0, &client.PartialDownload{}))
}

func TestFinalUnitResumesWithItsTasksAndFrozenBase(t *testing.T) {
	f := newFinalFixture(t)
	status := testutil.RequireValue(unit.ReadStatus(vfs.Default, f.getPath("unit")))
	receipt := testutil.RequireValue(client.ParseReceipt(testutil.RequireValue(os.ReadFile(status.LastReceiptPath))))
	testutil.RequireNoError(t, client.VerifyReceipt(f.network, receipt))
	stored := f.openClient(f.getPath("task-archive"), f.getPath("unit"))
	if view := stored.GetView(); view == nil || !view.GetState().HasTasks() || len(view.Transitions) == 0 {
		t.Errorf("stored view is %+v, expected one with tasks and changed depots", view)
	}
	second := f.openClient(f.getPath("task-archive"), "").SelectTask("second")
	baseHash := testutil.RequireValue(second.Sync(t.Context())).View.GetRound().BaseModel.FrozenBase
	testutil.RequireEqual(t, "hash of the frozen base",
		protocol.HashBytes(f.readFile("unit/"+tensor.FormatFrozenBaseName(baseHash))), baseHash)

	instance := testutil.RequireValue(newFinalFixture(t).openUnit())
	f.startDaemon(instance.Run)
	testutil.RequireEqual(t, "key", instance.GetPublicKey(), receipt.Certificate.Envelope.Envelope.Unit)
}
