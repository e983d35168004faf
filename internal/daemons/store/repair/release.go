package repair

import (
	"context"
	"errors"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// scrubReleaseModels repairs the released model and the candidate, whose rounds may have expired.
func (r *Repairer) scrubReleaseModels(ctx context.Context) {
	for notify.WaitForDuration(ctx, r.getProbeInterval()) == nil {
		for _, model := range r.config.Mirror.GetSnapshot().ListReleaseModels() {
			r.logFailure(ctx, "released model or candidate was not repaired yet", r.restoreModel(ctx, model), "round", model.Round)
		}
	}
}

func (r *Repairer) restoreModel(ctx context.Context, model protocol.RoundModel) error {
	config, err := ledgerdb.LoadObject[protocol.Config](r.config.Mirror.GetDB(), model.Config)
	if err != nil {
		return err
	}
	for _, file := range modelsync.ListModelFiles(model.Model, &config.Schema) {
		err = errors.Join(err, r.scrubModelFile(ctx, file), r.config.ModelSyncer.FetchModelFile(ctx, file, protocol.AllDepots), r.deleteModelFileIfExpired(file.Hash))
	}
	return err
}
