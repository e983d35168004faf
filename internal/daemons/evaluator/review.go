package evaluator

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// review is the input of a job. view is that of its task, and has config. validation may be nil.
type review struct {
	*Evaluator
	validation *Validation
	view       *client.View
	config     *protocol.Config
}

// modelCopy is the 8-bit copy that stops run. The file "best-release" holds one, because stores delete an old release.
type modelCopy struct {
	_       struct{} `cbor:",toarray"`
	Model   protocol.RoundModel
	Config  protocol.Config
	Content []byte
	// ForcedRound is that of the release state when the copy was downloaded.
	ForcedRound uint64
}

func (r *review) getDirectory() string {
	return filepath.Join(r.Directory, "tasks", r.view.GetState().Task.String())
}

// judgeCandidate compares the candidate with the released model and the best earlier one, all on today's data.
// Unless isDue, it only evaluates the latter two, and returns no verdict.
func (r *review) judgeCandidate(ctx context.Context, isDue bool) (*protocol.SignedEvaluation, error) {
	if r.validation == nil {
		return nil, errors.New("the ledger lists this evaluator, but its configuration has no data_files for the task")
	} else if err := durable.MakeDirectory(durable.OS, r.getDirectory()); err != nil {
		return nil, err
	}
	state, bestPath := r.view.GetState(), filepath.Join(r.getDirectory(), "best-release")
	released, err := r.downloadCopy(ctx, state.Release.Released)
	if err != nil {
		return nil, err
	}
	copies := []*modelCopy{released}
	best, err := r.readBestRelease(bestPath)
	if err != nil {
		return nil, err
	} else if best != nil && best.Model != released.Model {
		copies = append(copies, best)
	}
	bestIndex := len(copies) - 1
	if isDue {
		candidate, err := r.downloadCopy(ctx, state.Release.Candidate.Model)
		if err != nil {
			return nil, err
		}
		copies = append(copies, candidate)
	}
	losses, stopCount, err := r.computeLosses(ctx, copies)
	if err != nil {
		return nil, err
	}
	// The file precedes the verdict, which may lead to the release that replaces this one.
	if losses[0] <= losses[bestIndex] && (best == nil || bestIndex > 0) {
		if bestIndex, err = 0, durable.WriteFile(durable.OS, bestPath, protocol.Encode(released)); err != nil {
			return nil, err
		}
	}
	logger := r.Logger.With("task", state.Task, "stops", stopCount, "released_round", released.Model.Round,
		"released_loss", losses[0], "best_round", copies[bestIndex].Model.Round, "best_loss", losses[bestIndex])
	if !isDue {
		logger.Info("validation works", "key", r.Key.GetPublicKey())
		return nil, nil
	}
	loss := losses[len(losses)-1]
	isApproved := release.JudgeCandidate(loss, losses[bestIndex], r.MaxLossRatio)
	logger.Info("verdict", "candidate_round", state.Release.Candidate.Model.Round, "loss", loss, "approved", isApproved)
	return protocol.SignEvaluation(r.Client.GetNetwork().ID, r.Key, state, isApproved), nil
}

// readBestRelease returns nil if the file is missing or damaged, or precedes a forced release or a replacement.
func (r *review) readBestRelease(path string) (*modelCopy, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	best, err := protocol.Decode[modelCopy](data)
	if err != nil || protocol.HashBytes(best.Content) != best.Model.Model.Quantized ||
		protocol.HashValue(&best.Config) != best.Model.Config {
		r.Logger.Warn("the best earlier release is damaged, so the current one replaces it", "path", path)
		return nil, nil
	}
	state := &r.view.GetState().Release
	if best.ForcedRound != state.ForcedRound || best.Model.Round < state.ReplacedRound {
		return nil, nil
	}
	return best, nil
}

func (r *review) downloadCopy(ctx context.Context, model protocol.RoundModel) (*modelCopy, error) {
	task := r.Client.SelectTask(r.view.GetState().Task)
	config, err := task.GetConfig(ctx, model.Config)
	if err != nil {
		return nil, err
	}
	if base := config.Schema.FrozenBase; base != nil {
		if err := modelfile.DownloadFrozenBase(ctx, task, base, model.Round, r.getDirectory()); err != nil {
			return nil, err
		}
	}
	content, err := task.GetModel(ctx, client.GetCopyFile(model))
	return &modelCopy{Model: model, Config: *config, Content: content,
		ForcedRound: r.view.GetState().Release.ForcedRound}, err
}

func (r *review) newRequest(content *modelCopy) (*training.Request, error) {
	model, err := training.DecodeModel(&content.Config.Schema, content.Content)
	request := training.NewRequest(r.view, r.config, model, r.Timeout)
	request.Config, request.IsLocal = training.SelectTrainerConfig(&content.Config, r.config), true
	return request, err
}
