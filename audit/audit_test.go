package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// eventfulRounds lists the last round number of each summary of newEventfulHistory.
var eventfulRounds = []uint64{1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12}

func TestRunVerifiesEveryKindOfRound(t *testing.T) {
	history := newEventfulHistory()
	var plan Plan
	result := runAudit(t, history, Options{OnPlan: func(actual Plan) { plan = actual }}, history.StartServer(t, nil))
	result.requireRounds(t, eventfulRounds...)
	var blobCount uint64
	for index, round := range result.rounds {
		expectedContent := ContentVerified
		if round.Reason == protocol.ReasonSkipped {
			expectedContent = ContentNone
		}
		if round.Summary != history.Summaries[index] || round.Content != expectedContent {
			t.Errorf("round is %+v, expected summary %+v with content %s", round, history.Summaries[index], expectedContent)
		}
		blobCount += uint64(round.CommittedCount)
	}
	for index, expected := range map[int]protocol.ExclusionRule{1: protocol.RuleL2Bound, 6: protocol.RuleReplayedContent} {
		if actual := result.rounds[index].Exclusions; len(actual) != 1 || actual[0].Rule != expected {
			t.Errorf("exclusions of summary %d are %+v, expected one by rule %s", index, actual, expected)
		}
	}
	if result.BlobCount != blobCount || plan.BlobCount != blobCount || result.BlockCount != uint64(len(history.Blocks)-1) ||
		result.Checkpoint != history.Log.GetCheckpoint() || len(result.faults) > 0 {
		t.Errorf("report is %+v with plan %+v and faults %v, expected %d blobs and every block", result.Report, plan, result.faults, blobCount)
	}
}

func TestRunVerifiesEachRoundAlone(t *testing.T) {
	history := newEventfulHistory()
	url := history.StartServer(t, nil)
	for _, summary := range history.Summaries {
		runAudit(t, history, Options{FirstRound: summary.FirstRound, LastRound: summary.FirstRound}, url).requireRounds(t, summary.Round)
	}
}

func TestRunAcceptsLedgerWithoutRounds(t *testing.T) {
	history := newHistory(0)
	result := runAudit(t, history, Options{}, history.StartServer(t, nil))
	if result.requireRounds(t); result.BlockCount != 1 {
		t.Errorf("block count is %d, expected 1", result.BlockCount)
	}
}

func TestLedgerOnlyAuditNeedsNoContent(t *testing.T) {
	history := newHistory(2)
	url := history.StartServer(t, func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/v1/blobs/") || strings.HasPrefix(path, "/v1/models/") {
			t.Errorf("ledger-only audit requested %s", path)
		}
		return body
	})
	result := runAudit(t, history, Options{IsLedgerOnly: true}, url)
	const expectedSignatureCount = 11*testcommittee.Quorum + 2*(8*(1+testcommittee.Quorum)+testcommittee.WeakQuorum)
	if result.requireRounds(t, 1, 2); result.rounds[0].Content != ContentNotChecked || result.SignatureCount != expectedSignatureCount {
		t.Errorf("content is %s and report is %+v, expected %s and %d signatures", result.rounds[0].Content, result.Report, ContentNotChecked, expectedSignatureCount)
	}
}

func TestPlanEstimatesDownloadSize(t *testing.T) {
	config := testchain.NewConfig(100)
	history := testhistory.New(testchain.Options{UnitCount: 100, Config: config})
	for range 6 {
		history.AppendRound(testhistory.Round{UpdatesPerBlock: 20})
	}
	for _, options := range []Options{{}, {IsLedgerOnly: true}, {SkipsModelDownloads: true}, {FirstRound: 5, LastRound: 5}} {
		var mutex sync.Mutex
		var actualBytes, estimatedBytes uint64
		options.OnPlan = func(plan Plan) { estimatedBytes = plan.DownloadBytes }
		result := runAudit(t, history, options, history.StartServer(t, func(_ string, body []byte) []byte {
			mutex.Lock()
			defer mutex.Unlock()
			actualBytes += uint64(len(body))
			return body
		}))
		if ratio := float64(estimatedBytes) / float64(actualBytes); result.err != nil || ratio < 0.85 || ratio > 1.15 {
			t.Errorf("options %+v: estimate is %d bytes with error %v, expected about %d", options, estimatedBytes, result.err, actualBytes)
		}
	}
}

func TestRunReportsExpiredContent(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(4)
	url := history.StartServer(t, nil)

	result := runAudit(t, history, Options{}, url)
	result.requireRounds(t, 1, 2, 3, 4)
	for index, expected := range []ContentStatus{ContentExpired, ContentExpired, ContentVerified, ContentVerified} {
		if actual := result.rounds[index].Content; actual != expected {
			t.Errorf("content of round %d is %s, expected %s", index+1, actual, expected)
		}
	}
	result = runAudit(t, history, Options{FirstRound: 2, LastRound: 3}, url)
	if result.requireClass(t, client.ErrExpired); result.ExpiredCount != 1 || len(result.rounds) != 2 {
		t.Errorf("report is %+v, expected 2 rounds of which 1 expired", result.Report)
	}
	runAudit(t, history, Options{FirstRound: 2, LastRound: 2, IsLedgerOnly: true}, url).requireRounds(t, 2)
	runAudit(t, history, Options{SampleSize: 3}, url).requireRounds(t, 3, 4)
}

func TestRunReportsContentThatExpiresDuringAudit(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(2)
	result := runAudit(t, history, Options{OnPlan: func(Plan) { history.AppendRounds(1) }}, history.StartServer(t, nil))
	if result.requireRounds(t, 1, 2); result.rounds[0].Content != ContentExpired || result.rounds[1].Content != ContentVerified {
		t.Errorf("rounds are %+v, expected an expired and a verified one", result.rounds)
	}
}

func TestRunReportsMissingContentAsUnavailable(t *testing.T) {
	history := newHistory(3)
	for _, prefix := range []string{"/v1/head", "/v1/blocks/", "/v1/objects/", "/v1/blobs/2/", "/v1/models/"} {
		runAudit(t, history, Options{}, history.StartServer(t, testhistory.OmitPaths(prefix))).requireClass(t, client.ErrUnavailable)
	}
}

func TestRunStopsWhenContextEnds(t *testing.T) {
	history := newHistory(30)
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}})
	defer lightClient.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	report, err := Run(ctx, lightClient, Options{OnRound: func(RoundReport) { cancel() }})
	if !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrVerification) || report.RoundCount != 1 {
		t.Errorf("error is %v after %d rounds, expected a cancellation after 1 round", err, report.RoundCount)
	}
}

func TestFollowAuditsRoundsBeforeTheyExpire(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 1}})
	history.AppendRounds(1)
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}})
	defer lightClient.Close()
	ctx, cancel := notify.WithActiveTimeout(t.Context(), time.Minute)
	defer cancel()
	var verifiedRounds []uint64
	report, err := Follow(ctx, lightClient, Options{LastRound: 4, OnRound: func(round RoundReport) {
		if round.Content == ContentVerified {
			verifiedRounds = append(verifiedRounds, round.Round)
		}
		history.AppendRounds(1)
	}})
	if expectedBlockCount := history.Summaries[3].Height; err != nil || !slices.Equal(verifiedRounds, []uint64{1, 2, 3, 4}) || report.BlockCount != expectedBlockCount {
		t.Errorf("verified rounds %v and %d blocks with error %v, expected rounds 1 to 4 and %d blocks", verifiedRounds, report.BlockCount, err, expectedBlockCount)
	}
}

func TestFollowRetriesUnavailableData(t *testing.T) {
	history := newHistory(4)
	var hasFailed atomic.Bool
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/v1/blobs/3/") && !hasFailed.Swap(true) {
			return nil
		}
		return body
	})}})
	defer lightClient.Close()
	var result auditResult
	_, result.err = Follow(t.Context(), lightClient, Options{LastRound: 4, OnRound: func(round RoundReport) { result.rounds = append(result.rounds, round) }})
	result.requireRounds(t, 1, 2, 3, 4)
}

func TestRunFindsSuspects(t *testing.T) {
	history := testhistory.New(testchain.Options{UnitCount: 10, Config: testchain.NewConfig(10)})
	for range 5 {
		history.AppendRound(testhistory.Round{EditBlob: func(position int, unit protocol.PublicKey, blob []byte) {
			exceedBound(position, unit, blob)
			for index := range blob {
				if position == 4 && index%protocol.ChunkSize >= 2 {
					blob[index] = -blob[index]
				}
			}
		}})
	}
	url := history.StartServer(t, nil)
	result := runAudit(t, history, Options{FindsSuspects: true}, url)
	if actual := result.Suspects; len(actual) != 2 || actual[0].Name != "stop-0" || actual[0].ExclusionCount != 5 || actual[0].IsOpposing ||
		actual[1].Name != "stop-4" || !actual[1].IsOpposing || actual[1].HasRepeatedExclusions {
		t.Errorf("suspects are %+v with error %v, expected the excluded stop-0 and the opposing stop-4", actual, result.err)
	}
	if actual := runAudit(t, history, Options{FindsSuspects: true, IsLedgerOnly: true}, url).Suspects; len(actual) != 1 {
		t.Errorf("suspects of a ledger-only audit are %+v, expected only stop-0", actual)
	}
}
