package proposalcmd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveWithHints serves history after delay, with hints as its proposal heights.
func serveWithHints(t testing.TB, history *testhistory.History, hints any, delay time.Duration) (url string, requestCount *atomic.Int64) {
	handler, requestCount := history.NewHandler(nil), &atomic.Int64{}
	url = clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if time.Sleep(delay); request.URL.Path == httpapi.PathProposalHeights {
			_ = json.NewEncoder(writer).Encode(hints) // A client may cancel its request.
		} else {
			handler.ServeHTTP(writer, request)
		}
	}))
	return url, requestCount
}

func listProposalHeights(history *testhistory.History) (heights []uint64) {
	for _, committed := range history.Blocks {
		if slices.ContainsFunc(committed.Block.Entries, func(entry protocol.Entry) bool { return entry.Proposal != nil }) {
			heights = append(heights, committed.Block.Header.Height)
		}
	}
	return heights
}

func TestProposalListIsCompleteAcrossVersionsWithAnyHints(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		history := testhistory.New(testchain.Options{Version: protocol.Version1})
		commitAction := func(action protocol.Action) { history.AppendNext(history.SignProposal(action)) }
		history.AppendRounds(2)
		commitAction(protocol.Action{Upgrade: &protocol.Upgrade{Version: protocol.Version2}})
		replacementHeight := history.AppendNext(history.SignDepotReplacement(0, "replacement")).Block.Header.Height
		// The next round removes this support, and so restores an earlier Governance object.
		commitAction(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: 0}})
		history.AppendRounds(2)
		restoredHeight := uint64(len(history.Blocks) - 1)
		for depotIndex := range uint8(testcommittee.Quorum) {
			commitAction(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}})
		}
		history.AppendRounds(2)
		commitAction(protocol.Action{RollBackModel: &protocol.RollBack{
			Round: 2, Model: history.Summaries[1].Model, Schema: protocol.HashValue(&history.Network.Genesis.Config.Schema),
		}})
		history.AppendRounds(1)
		fixture, expected := clitest.ServeHistory(t, history), listProposalHeights(history)

		for _, hints := range []any{expected, nil, "<html>", expected[:1], []uint64{replacementHeight, restoredHeight}, []uint64{1 << 63, 3, 3, 0}} {
			url, _ := serveWithHints(t, history, hints, 0)
			var output proposalListOutput
			testutil.RequireNoError(t, json.Unmarshal([]byte(fixture.RunReader(t, cmdutil.ExitSuccess, "", "proposal", "list", "--json", "--store", url).Stdout), &output))
			var actual []uint64
			for _, record := range output.Proposals {
				actual = append(actual, record.Height)
			}
			testutil.RequireEqual(t, fmt.Sprint("heights with hints ", hints), actual, expected)
		}
		const signers, rollback = "replacement, depot-1, depot-2, depot-3, depot-4", "roll back to the model of round 2, which discards the training of rounds 3 to 7"
		fixture.RunReader(t, cmdutil.ExitSuccess, signers+"  "+rollback, "proposal", "list")
		fixture.RunReader(t, cmdutil.ExitSuccess, "in round 7: "+rollback+"; signed by "+signers, "audit", "--ledger-only")
		fixture.RunReader(t, cmdutil.ExitSuccess, "signed by the validators of "+signers, "audit", "--ledger-only", "--round", "7")
		fixture.RunReader(t, cmdutil.ExitSuccess, fmt.Sprintf("later proposal at height %d in round 7: %s", expected[len(expected)-1], rollback), "audit", "--round", "3")
		fixture.RunReader(t, cmdutil.ExitSuccess, `"faults":[]}`, "audit", "--round", "2", "--json")
		fixture.RunReader(t, cmdutil.ExitSuccess, "5 proposals", "proposal", "list", "--first-round", "5", "--last-round", "5")
		fixture.RunReader(t, cmdutil.ExitSuccess, `"proposals":[]`, "proposal", "list", "--first-round", "99", "--json")
		fixture.RunReader(t, cmdutil.ExitUsage, "expected at most", "proposal", "list", "--first-round", "2", "--last-round", "1")
		fixture.RunReader(t, cmdutil.ExitFailure, "block at height", "proposal", "list", "--store", fixture.StartMirror(t, testhistory.FlipByte("/v1/blocks/", 300)))
	})
}

// BenchmarkProposalList lists one proposal per 1,000 blocks, with 20 ms per request.
func BenchmarkProposalList(b *testing.B) {
	history := testhistory.New(testchain.Options{})
	for _, blockCount := range []int{10_000, 200_000} {
		for len(history.Blocks) < blockCount {
			for range 999 {
				history.AppendNext()
			}
			history.AppendNext(history.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{}}))
		}
		history.Summaries = nil
		for _, result := range history.Results {
			history.Summaries = append(history.Summaries, result.Summaries...)
		}
		for _, hints := range [][]uint64{nil, listProposalHeights(history)} {
			b.Run(fmt.Sprintf("blocks=%d/hints=%d", blockCount, len(hints)), func(b *testing.B) {
				url, requestCount := serveWithHints(b, history, hints, 20*time.Millisecond)
				for b.Loop() {
					lightClient := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}, DialContext: clitest.Memory.OpenConnection}))
					testutil.RequireEqual(b, "proposal count", len(testutil.RequireValue(listProposals(b.Context(), lightClient, 0, 1<<32)).Proposals), blockCount/1000)
					lightClient.Close()
				}
				b.ReportMetric(float64(requestCount.Load())/float64(b.N), "requests")
			})
		}
	}
}
