package readcmd

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

type evidenceOutput struct {
	Older      protocol.Checkpoint `json:"older"`
	Newer      protocol.Checkpoint `json:"newer"`
	FaultyKeys []client.FaultyKey  `json:"faulty_keys"`
}

func NewEvidenceCommand() *cobra.Command {
	verify := cmdutil.NewVerifyCommand("Verify an evidence file offline and list the validator keys at fault", verifyEvidenceFile, printEvidence)
	verify.Long = "Verify offline that an evidence file proves a conflict between signed checkpoints. Exit code 0 means that it does."
	return cmdutil.NewGroupCommand("evidence", "Check evidence of misbehavior", verify)
}

func printEvidence(writer io.Writer, output *evidenceOutput) error {
	cmdutil.PrintLine(writer, "the signed checkpoints of sizes %d and %d conflict; %s signed both",
		output.Older.Size, output.Newer.Size, cmdutil.FormatCount(len(output.FaultyKeys), "validator key"))
	for _, faulty := range output.FaultyKeys {
		cmdutil.PrintLine(writer, "depot %d: %s", faulty.DepotIndex, faulty.Key)
	}
	return nil
}

func verifyEvidenceFile(network *protocol.Network, path string) (*evidenceOutput, error) {
	data, err := cmdutil.ReadLimitedFile(path, client.MaxEvidenceSize)
	if err != nil {
		return nil, err
	}
	evidence, err := client.ParseEvidence(data)
	if err != nil {
		return nil, err
	}
	output := &evidenceOutput{Older: evidence.Older.Checkpoint.Checkpoint, Newer: evidence.Newer.Checkpoint.Checkpoint}
	output.FaultyKeys, err = evidence.Verify(network)
	return output, err
}

// SaveEvidence writes the evidence of a conflict in err to the working directory, unless the
// client has saved it in its state directory.
func SaveEvidence(stderr io.Writer, err error) {
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	if !isConflict || conflict.Path != "" {
		return
	}
	data, err := conflict.Evidence.FormatFile()
	path := "evidence-" + cmdutil.FormatShortHash(protocol.HashBytes(data)) + ".json"
	if err == nil {
		err = cmdutil.ReplaceFile(path, data)
	}
	if err != nil {
		cmdutil.PrintLine(stderr, "error: save the evidence: %v", err)
	} else {
		cmdutil.PrintLine(stderr, "evidence saved to %s", path)
	}
}
