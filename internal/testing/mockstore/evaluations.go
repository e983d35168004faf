package mockstore

import (
	"cmp"
	"io"
	"net/http"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// FinishRoundWithModel certifies model as the result of the round of each task. Its updates have no scores.
func (h *History) FinishRoundWithModel(model *tensor.Model) {
	h.Modify(func(ledger *testchain.Ledger) {
		var updates, certificates []protocol.Entry
		tasks := ledger.ListTasks(protocol.PhaseOpen)
		for _, task := range tasks {
			updates = append(updates, task.CertifyUpdates(len(task.ListSampledKeys()))...)
		}
		ledger.AppendNext(updates...)
		ledger.AppendCutoff()
		for _, task := range tasks {
			h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(&task.GetView().Config.Schema, model.Encode())))
			certificates = append(certificates, task.CertifyModel(h.files.Hashes))
		}
		ledger.AppendNext(certificates...)
	})
}

// serveEvaluation commits a valid evaluation at once.
func (s *Store) serveEvaluation(writer http.ResponseWriter, request *http.Request) (err error) {
	signed := testutil.RequireValue(protocol.Decode[protocol.SignedEvaluation](testutil.RequireValue(io.ReadAll(request.Body))))
	s.history.Load().Modify(func(ledger *testchain.Ledger) {
		err = cmp.Or(ledger.Chain.GetSnapshot().CheckEvaluation(&signed.Evaluation), signed.VerifySignature(ledger.Network.ID))
		if err == nil {
			ledger.AppendNext(protocol.Entry{Evaluation: signed})
			writer.WriteHeader(http.StatusAccepted)
		}
	})
	return err
}
