package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// rawUpload holds the parts of an upload request, which a test case changes.
type rawUpload struct {
	signer   *protocol.PrivateKey
	envelope protocol.Envelope
	storeKey protocol.PublicKey
	body     []byte
}

func (n *testNetwork) newRawUpload(round *protocol.Round, key *protocol.PrivateKey) *rawUpload {
	blob := n.buildBlob(round, key)
	envelope := client.NewUpdate(n.genesis.ID, key, round, blob, 1).Envelope.Envelope
	return &rawUpload{signer: key, envelope: envelope, storeKey: n.genesis.Genesis.Depots[0].StoreKey, body: blob}
}

// sendUpload sends upload to depot 0, and repeats it while that store lags behind the client.
func (n *testNetwork) sendUpload(upload *rawUpload) (err error) {
	depot := &n.genesis.Genesis.Depots[0]
	httpClient := httpclient.New(transport.Stack{}, httpclient.Options{})
	defer httpClient.Close()
	signed := protocol.SignEnvelope(n.genesis.ID, upload.signer, upload.envelope)
	authorization := protocol.AuthorizeUpload(n.genesis.ID, upload.signer, signed, upload.storeKey)
	for isRetryable := true; isRetryable; isRetryable = protocol.GetErrorCode(err) == protocol.CodeRoundNotOpen {
		_, err = httpClient.Fetch(n.ctx, transport.NewPinnedTarget(depot.Endpoints.Stores[0].Address, depot.StoreKey), testupload.BuildRequest(authorization, upload.body), 0)
	}
	return err
}

func TestInvalidUploadsGetTypedErrorsAndAffectNoOtherUnit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unitCount: 20, sampleSize: 10, minUpdates: 5, period: time.Hour})
	closedRound := n.waitForNewRound()
	abandon := protocol.Action{AbandonRound: &protocol.AbandonRound{Round: closedRound.Number}}
	proposal := protocol.Proposal{Version: protocol.LatestVersion, Sequence: 1, ExpiryRound: closedRound.Number, Action: abandon}
	testutil.RequireNoError(t, n.client.SubmitProposal(n.ctx, n.plan.SignProposal(n.genesis.ID, proposal)))
	round := n.waitForNewRound()
	isUnsampled := func(key *protocol.PrivateKey) bool { return !round.IsSampled(key.GetPublicKey()) }
	unsampledKey := n.unitKeys[slices.IndexFunc(n.unitKeys, isUnsampled)]
	sampledKeys := slices.DeleteFunc(slices.Clone(n.unitKeys), isUnsampled)
	unitKey := sampledKeys[0]

	for _, testCase := range []struct {
		name     string
		change   func(*rawUpload)
		expected protocol.ErrorCode
	}{
		{"unsampled", func(u *rawUpload) { *u = *n.newRawUpload(round, unsampledKey) }, protocol.CodeNotSampled},
		{"not enrolled", func(u *rawUpload) { *u = *n.newRawUpload(round, protocol.GeneratePrivateKey()) }, protocol.CodeUnknownUnit},
		{"forged", func(u *rawUpload) { u.signer = unsampledKey }, protocol.CodeInvalidSignature},
		{"replayed from a closed round", func(u *rawUpload) { *u = *n.newRawUpload(closedRound, unitKey) }, protocol.CodeRoundClosed},
		{"replayed from another depot", func(u *rawUpload) { u.storeKey = n.genesis.Genesis.Depots[1].StoreKey }, protocol.CodeInvalidSignature},
		{"false history", func(u *rawUpload) { u.envelope.BaseModel[0] ^= 1 }, protocol.CodeUnknownBaseModel},
		{"oversized", func(u *rawUpload) { u.body = append(u.body, 0) }, protocol.CodeSizeMismatch},
		{"truncated", func(u *rawUpload) { u.body = u.body[:protocol.ChunkSize] }, protocol.CodeSizeMismatch},
		{"corrupt", func(u *rawUpload) { u.body[len(u.body)-1] ^= 1 }, protocol.CodeHashMismatch},
	} {
		upload := n.newRawUpload(round, unitKey)
		testCase.change(upload)
		if err := n.sendUpload(upload); protocol.GetErrorCode(err) != testCase.expected {
			t.Errorf("%s upload returned %v with code %q, expected %q", testCase.name, err, protocol.GetErrorCode(err), testCase.expected)
		}
	}

	receipts := n.submitUpdates(round, sampledKeys)
	committedCount := uint32(0)
	for _, receipt := range receipts {
		committedCount = max(committedCount, receipt.Header.UpdateCount)
	}
	if len(receipts) != len(sampledKeys) || int(committedCount) != len(sampledKeys) {
		t.Errorf("%d updates are saved and %d committed, expected %d", len(receipts), committedCount, len(sampledKeys))
	}
}
