package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

type evidenceOutput struct {
	Older      protocol.Checkpoint `json:"older"`
	Newer      protocol.Checkpoint `json:"newer"`
	FaultyKeys []client.FaultyKey  `json:"faulty_keys"`
}

func newEvidenceCommand() *cobra.Command {
	verify := newVerifyCommand("Verify an evidence file offline and list the validator keys at fault", verifyEvidenceFile, printEvidence)
	verify.Long = "Verify offline that an evidence file proves a conflict between signed checkpoints. Exit code 0 means that it does."
	return newGroupCommand("evidence", "Check evidence of misbehavior", verify)
}

func printEvidence(writer io.Writer, output *evidenceOutput) error {
	printLine(writer, "the signed checkpoints of sizes %d and %d conflict; %s signed both",
		output.Older.Size, output.Newer.Size, formatCount(len(output.FaultyKeys), "validator key"))
	for _, faulty := range output.FaultyKeys {
		printLine(writer, "depot %d: %s", faulty.DepotIndex, faulty.Key)
	}
	return nil
}

func verifyEvidenceFile(network *protocol.Network, path string) (*evidenceOutput, error) {
	data, err := readLimitedFile(path, client.MaxEvidenceSize)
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

// saveEvidence writes the evidence of a conflict in err to the working directory, unless the
// client has saved it in its state directory.
func saveEvidence(stderr io.Writer, err error) {
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	if !isConflict || conflict.Path != "" {
		return
	}
	data, err := conflict.Evidence.FormatFile()
	path := "evidence-" + formatShortHash(protocol.HashBytes(data)) + ".json"
	if err == nil {
		err = replaceFile(path, data)
	}
	if err != nil {
		printLine(stderr, "error: save the evidence: %v", err)
	} else {
		printLine(stderr, "evidence saved to %s", path)
	}
}
