package unit

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// testBase is a frozen base that the stores serve, with a record of the requested ranges.
type testBase struct {
	file    []byte
	options mockstore.Options

	mutex  sync.Mutex
	starts []int
}

// newTestBase returns a base of pieceCount pieces, of which the last has 1,000 bytes.
func newTestBase(seed byte, pieceCount int) *testBase {
	b := &testBase{file: make([]byte, (pieceCount-1)*protocol.FrozenPieceSize+1000), options: onlyUnitOptions}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b.file)
	b.options.Model = mockstore.NewModel(300)
	schema := testutil.RequireValue(tensor.InferSchema(b.options.Model, tensor.SchemaOptions{}))
	base := testutil.RequireValue(protocol.HashFrozenBase(bytes.NewReader(b.file)))
	base.Architecture = schema.GetArchitecture()
	schema.FrozenBase, b.options.Schema = base, schema
	return b
}

func (b *testBase) getPath() string {
	return "/unit/" + tensor.FormatFrozenBaseName(b.options.Schema.FrozenBase.Hash)
}

// serveWith returns the handler of the base, which applies fault unless that is nil.
func (b *testBase) serveWith(fault mockstore.Fault) mockstore.Fault {
	return mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		var start int
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &start)
		b.mutex.Lock()
		b.starts = append(b.starts, start)
		b.mutex.Unlock()
		honest := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(b.file))
		})
		if fault == nil {
			honest(writer, request)
		} else {
			fault(writer, request, honest)
		}
	}).RestrictTo(httpapi.FormatModelPath(b.options.Schema.FrozenBase.Hash))
}

// takeStarts returns the first offset of each request since the last call.
func (b *testBase) takeStarts() (starts []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	starts, b.starts = b.starts, nil
	return starts
}

func (u *testUnit) hasBase(base *testBase) bool {
	file, _ := vfs.ReadFile(u.fs, base.getPath())
	return bytes.Equal(file, base.file)
}

func TestFrozenBaseIsDownloadedOnceAndRepairedByPiece(t *testing.T) {
	base := newTestBase(1, 3)
	runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
		u.setFaults(base.serveWith(nil))
		u.startDaemon()
		u.runUntil(0)
		u.waitForLog("model installed")
		testutil.RequireEqual(t, "requests", base.takeStarts(),
			[]int{0, protocol.FrozenPieceSize, 2 * protocol.FrozenPieceSize})
		installed := testutil.RequireValue(tensor.Parse(testutil.RequireValue(vfs.ReadFile(u.fs,
			"/unit/"+modelFileName))))
		testutil.RequireEqual(t, "base of the installed model", installed.FrozenBase, protocol.HashBytes(base.file))
		u.cutPower()
		u.startDaemon()
		u.runUntil(2)
		testutil.RequireEqual(t, "requests after a power loss", len(base.takeStarts()), 0)

		damaged := slices.Clone(base.file)
		damaged[protocol.FrozenPieceSize+5] ^= 1
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, base.getPath(), damaged))
		u.runUntil(6)
		testutil.RequireEqual(t, "requests after damage", base.takeStarts(), []int{protocol.FrozenPieceSize})
		testutil.RequireEqual(t, "presence of the intact base", u.hasBase(base), true)

		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, base.getPath(), append(slices.Clone(base.file), 0)))
		u.runUntil(8)
		testutil.RequireEqual(t, "presence of the base after it grew", u.hasBase(base), true)
	})
}

func TestFrozenBaseResumesWithinAPieceAndAfterARestart(t *testing.T) {
	base := newTestBase(1, 3)
	runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
		u.setFaults(base.serveWith(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			switch header := request.Header.Get("Range"); {
			case strings.HasPrefix(header, "bytes=0-"):
				mockstore.InterruptBody(0)(writer, request, honest)
			case strings.HasPrefix(header, fmt.Sprintf("bytes=%d-", protocol.FrozenPieceSize/2)):
				honest.ServeHTTP(writer, request)
			default:
				mockstore.NeverRespond()(writer, request, honest)
			}
		}))
		u.startDaemon()
		u.waitUntil("a request for the second piece", func() bool {
			return slices.Contains(base.takeStarts(), protocol.FrozenPieceSize)
		})
		u.stop()
		u.requireTrainingCount(0)
		if _, err := u.fs.Stat(base.getPath()); err == nil {
			t.Fatal("an incomplete base has the name that trainers read")
		}
		base.takeStarts()
		u.setFaults(base.serveWith(nil))
		u.startDaemon()
		u.runUntil(0)
		testutil.RequireEqual(t, "requests", base.takeStarts(),
			[]int{protocol.FrozenPieceSize, 2 * protocol.FrozenPieceSize})
		testutil.RequireEqual(t, "presence of the intact base", u.hasBase(base), true)
	})
}

func TestTwoHostileDepotsAddAtMostTwoPiecesEachToAFrozenBase(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"corrupt": mockstore.CorruptBody(), "corrupt half": mockstore.InterruptBody(1), "slow": mockstore.SendSlowly(),
		"endless": mockstore.SendEndlessBody(http.StatusPartialContent, 1<<16, time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			base := newTestBase(1, 9)
			runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
				u.setFaults(base.serveWith(nil))
				u.config.PreferredDepots = []int{0, 1}
				for _, store := range u.network.Stores[:2] {
					store.SetFault(base.serveWith(fault))
				}
				u.startDaemon()
				u.runUntil(0)
				u.stop()
				testutil.RequireEqual(t, "presence of the intact base", u.hasBase(base), true)
				if excess := int(u.readStatus().Usage.Bytes) - len(base.file); excess > 4*protocol.FrozenPieceSize {
					t.Errorf("the unit transferred %d bytes more than the base", excess)
				}
			})
		})
	}
}

func TestFrozenBaseStaysWithinTheMonthlyLimit(t *testing.T) {
	base := newTestBase(1, 3)
	runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
		u.config.MonthlyByteLimit = 6_000_000
		u.setFaults(base.serveWith(nil))
		u.startDaemon()
		u.waitForLog("1 of 3 pieces are present: monthly byte limit")
		u.stop()
		testutil.RequireEqual(t, "requests", base.takeStarts(), []int{0})
	})
}

func TestReplacementWithEqualTensorsInstallsItsBaseAndDeletesTheOld(t *testing.T) {
	oldBase, newBase := newTestBase(1, 1), newTestBase(2, 1)
	runInVirtualTime(t, oldBase.options, func(t *testing.T, u *testUnit) {
		u.setFaults(oldBase.serveWith(nil))
		u.startDaemon()
		u.waitForLog("model installed")
		u.setFaults(newBase.serveWith(nil))
		u.network.ReplaceModelWithSchema(newBase.options.Model, newBase.options.Schema, "")
		u.waitUntil("the new base", func() bool { return u.hasBase(newBase) })
		testutil.RequireEqual(t, "presence of the base of the installed model", u.hasBase(oldBase), true)
		u.network.Modify(func(ledger *testchain.Ledger) {
			state := ledger.Chain.GetSnapshot().State
			ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: state.Round.Number}}))
			forced := &protocol.RoundModel{Round: state.Round.Number, Model: state.Round.BaseModel,
				Config: state.Config}
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ForceRelease: forced}))
		})
		for range 4 {
			u.network.FinishRounds(1)
			time.Sleep(mockstore.RoundPeriod / 2)
		}
		testutil.RequireEqual(t, "base of the installed model", u.readStatus().Model.FrozenBase,
			protocol.HashBytes(newBase.file))
		testutil.RequireEqual(t, "presence of the old base", u.hasBase(oldBase), false)
	})
}

func TestPowerLossKeepsTheDownloadedPiecesOfAFrozenBase(t *testing.T) {
	const lastOffset = 2 * protocol.FrozenPieceSize
	base := newTestBase(1, 3)
	runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
		u.setFaults(base.serveWith(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.HasPrefix(request.Header.Get("Range"), fmt.Sprintf("bytes=%d-", lastOffset)) {
				mockstore.NeverRespond()(writer, request, honest)
			} else {
				honest.ServeHTTP(writer, request)
			}
		}))
		u.startDaemon()
		u.waitUntil("the last request", func() bool { return slices.Contains(base.takeStarts(), lastOffset) })
		u.cutPower()
		base.takeStarts()
		u.setFaults(base.serveWith(nil))
		u.startDaemon()
		u.runUntil(0)
		testutil.RequireEqual(t, "requests", base.takeStarts(), []int{lastOffset})
		testutil.RequireEqual(t, "presence of the intact base", u.hasBase(base), true)
	})
}

func TestFrozenBaseThatWasCopiedBeforeItsReplacementIsNotDownloaded(t *testing.T) {
	oldBase, newBase := newTestBase(1, 1), newTestBase(2, 1)
	runInVirtualTime(t, oldBase.options, func(t *testing.T, u *testUnit) {
		u.setFaults(oldBase.serveWith(nil))
		u.startDaemon()
		u.runUntil(0)
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, newBase.getPath(), newBase.file))
		u.runUntil(2)
		u.setFaults(newBase.serveWith(nil))
		u.network.ReplaceModelWithSchema(newBase.options.Model, newBase.options.Schema, "")
		u.runUntil(5)
		testutil.RequireEqual(t, "requests for the new base", len(newBase.takeStarts()), 0)
	})
}

func TestRoundWithoutTheFrozenBaseIsSkippedWithItsOwnCause(t *testing.T) {
	base := newTestBase(1, 3)
	runInVirtualTime(t, base.options, func(t *testing.T, u *testUnit) {
		bodies, serveBase := make(chan []byte, 100), base.serveWith(mockstore.NeverRespond())
		u.setFaults(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == httpapi.PathUnitReports {
				bodies <- testutil.RequireValue(io.ReadAll(request.Body))
			} else {
				serveBase(writer, request, honest)
			}
		})
		u.startDaemon()
		time.Sleep(mockstore.RoundPeriod)
		u.waitForLog("outcome=skipped")
		signed := testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](<-bodies))
		testutil.RequireNoError(t, signed.Verify(u.network.Network.ID))
		testutil.RequireEqual(t, "failure", signed.Report.LastFailure, protocol.UnitFailure{Round: 1, Cause: "base"})
	})
}
