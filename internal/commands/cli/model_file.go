package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// readSource returns the checkpoint at path as a network of version holds it, or the untrained built-in model if
// path is empty. The built-in trainer changes every tensor and has no lookup table, so its schema is the same in all
// versions.
func readSource(path string, options tensor.SchemaOptions, version uint64) (source *modelfile.Source, err error) {
	if path == "" {
		source = &modelfile.Source{Model: crowding.NewInitialModel(0)}
		source.Schema, err = tensor.InferSchema(source.Model, options)
	} else {
		options.Version = version
		source, err = modelfile.ReadSource(path, options)
	}
	return source, markUsageError(err)
}

// readInstalledFiles returns the model file and the frozen base, or nil, that action installs from the
// checkpoint at path.
func readInstalledFiles(action *protocol.Action, path string) (modelFile []byte, base *io.SectionReader, _ error) {
	schema, expected := &action.GetInstalledConfig().Schema, action.GetInstalledModel()
	checkpoint, err := modelfile.Open(path)
	if err != nil {
		return nil, nil, newUsageError("%w", err)
	}
	model, content, err := checkpoint.Split(func(name string) bool {
		hasName := func(spec protocol.TensorSpec) bool { return spec.Name == name }
		return schema.FrozenBase == nil || slices.ContainsFunc(schema.Tensors, hasName)
	})
	if err == nil && content != nil {
		base = io.NewSectionReader(content, 0, content.Size())
		err = schema.FrozenBase.CheckContent(base)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	files, err := aggregate.NewInitialFiles(schema, model.Encode())
	if err != nil {
		return nil, nil, err
	}
	if files.Hashes != *expected {
		return nil, nil, fmt.Errorf("%s has model hash %s, but the proposal installs %s", path, files.Hashes.Model,
			expected.Model)
	}
	return files.Model, base, nil
}

// prepareStaging returns the model file that a proposal installs from the checkpoint at path, or nil if path is
// empty. It uploads the frozen base, which may take so long that it then reads the ledger again.
func (l *governedLedger) prepareStaging(
	ctx context.Context, progress io.Writer, file *proposalFile, path string,
) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	modelFile, base, err := readInstalledFiles(&file.Proposal.Action, path)
	if err != nil || base == nil {
		return modelFile, err
	}
	err = l.state.CheckSignatures(l.getContext(), &file.SignedProposal, l.state.GetCommittee().GetQuorum())
	if err != nil {
		return nil, err
	}
	printLine(progress, "uploading the frozen base of %s to the stores that lack it", formatBytes(uint64(base.Size())))
	if err := l.client.StageFrozenBase(ctx, &file.SignedProposal, base); err != nil {
		return nil, err
	}
	return modelFile, l.loadState(ctx)
}

// checkFrozenBaseFits names the stores and counts the units that have no room for a new frozen base of action.
func (l *governedLedger) checkFrozenBaseFits(ctx context.Context, writer io.Writer, action *protocol.Action) error {
	config := action.GetInstalledConfig()
	if config == nil || config.Schema.FrozenBase == nil ||
		config.Schema.FrozenBase.Hash == l.view.GetRound().BaseModel.FrozenBase {
		return nil
	}
	size := uint64(config.Schema.FrozenBase.Size)
	if readiness, err := l.client.GetTrafficReadiness(ctx, size); err != nil {
		printLine(writer, "warning: the traffic limits of the units are unknown: %v", err)
	} else if readiness.NotReadyCount > 0 {
		printLine(writer, "warning: %d of %d recently seen units have a monthly limit below the frozen base of %s, "+
			"and would not train until a later month; raise their monthly_limit_mb, or copy the file to them",
			readiness.NotReadyCount, readiness.NotReadyCount+readiness.ReadyCount, formatBytes(size))
	}
	return checkDiskSpace(writer, l.fetchStoreOutputs(ctx), size, l.state.GetCommittee().GetMaxFaultyCount())
}

// checkDiskSpace fails only if more depots lack the space for size bytes than may lie about it.
func checkDiskSpace(writer io.Writer, stores []storeOutput, size uint64, maxFaultyCount int) error {
	var fullDepots protocol.DepotSet
	for _, store := range stores {
		if status := store.Status; status != nil && store.DepotIndex >= 0 && status.DiskTotalBytes > 0 &&
			status.DiskFreeBytes < size+status.DiskReserveBytes {
			fullDepots = fullDepots.Add(store.DepotIndex)
			printLine(writer, "warning: the store at %s has %s free and a reserve of %s, but the frozen base has %s",
				store.URL, formatBytes(status.DiskFreeBytes), formatBytes(status.DiskReserveBytes), formatBytes(size))
		}
	}
	if fullDepots.Len() > maxFaultyCount {
		return fmt.Errorf("%d depots lack the disk space for the frozen base of %s", fullDepots.Len(),
			formatBytes(size))
	}
	return nil
}
