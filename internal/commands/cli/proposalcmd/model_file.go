package proposalcmd

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/protocol"
)

// readInstalledFiles returns the model file and the frozen base, or nil, that action installs from the
// checkpoint at path.
func readInstalledFiles(action *protocol.Action, path string) (modelFile []byte, base *io.SectionReader, _ error) {
	schema, expected := &action.GetInstalledConfig().Schema, action.GetInstalledModel()
	checkpoint, err := modelfile.Open(path)
	if err != nil {
		return nil, nil, cmdutil.NewUsageError("%w", err)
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
func prepareStaging(
	ctx context.Context, ledger *governed.Ledger, progress io.Writer, file *governed.ProposalFile, path string,
) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	modelFile, base, err := readInstalledFiles(&file.Proposal.Action, path)
	if err != nil || base == nil {
		return modelFile, err
	}
	err = ledger.State.CheckSignatures(ledger.GetContext(), &file.SignedProposal, ledger.State.GetCommittee().GetQuorum())
	if err != nil {
		return nil, err
	}
	cmdutil.PrintLine(progress, "uploading the frozen base of %s to the stores that lack it", cmdutil.FormatBytes(uint64(base.Size())))
	if err := ledger.Client.StageFrozenBase(ctx, &file.SignedProposal, base); err != nil {
		return nil, err
	}
	return modelFile, ledger.LoadState(ctx)
}
