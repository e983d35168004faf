package statuscmd

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/protocol"
)

// protocolOutput holds the verified protocol versions of a network.
type protocolOutput struct {
	// quorum is the number of supporters that an upgrade needs.
	quorum  int
	Version uint64 `json:"version"`
	// PendingVersion is zero unless an upgrade is pending. Supporters holds names of depots.
	PendingVersion uint64   `json:"pending_version,omitzero"`
	Supporters     []string `json:"supporters,omitempty"`
}

func fetchProtocolOutput(ctx context.Context, lightClient *client.Client, view *client.View) (*protocolOutput, error) {
	record, err := client.GetTypedObject[protocol.Governance](ctx, lightClient, view.GetState().Governance)
	if err != nil {
		return nil, err
	}
	output := &protocolOutput{Version: view.GetState().Version, PendingVersion: record.Upgrade.Version}
	output.quorum = view.Roster.GetCommittee().GetQuorum()
	output.Supporters = governed.ListDepotNames(&view.Roster, record.Upgrade.Supporters)
	return output, nil
}

func (p *protocolOutput) printVersions(writer io.Writer) {
	cmdutil.PrintLine(writer, "protocol version %d is in force", p.Version)
	if p.PendingVersion == 0 {
		return
	}
	cmdutil.PrintLine(writer, "upgrade to version %d is pending, with %d of the required %d validators: [%s]",
		p.PendingVersion, len(p.Supporters), p.quorum, strings.Join(p.Supporters, ", "))
	if err := (protocol.PendingUpgrade{Version: p.PendingVersion}).CheckSupport(); err != nil {
		cmdutil.PrintLine(writer, "warning: %v", err)
	}
}

func formatSoftware(software *protocol.Software) string {
	if software == nil {
		return "-"
	}
	return fmt.Sprintf("%.*s, versions 1 to %d", protocol.MaxReleaseLength, software.Release, max(software.LatestVersion, protocol.Version1))
}

// printSoftware lists what the reachable stores say that they and their validators run.
func printSoftware(writer io.Writer, stores []storestatus.Output) error {
	cmdutil.PrintLine(writer, "")
	rows := cmdutil.NewTable(writer, "DEPOT", "STORE", "STORE RELEASE", "VALIDATOR RELEASE")
	for _, store := range stores {
		if status := store.Status; status != nil {
			rows.AddRow(store.FormatDepot(), store.URL,
				formatSoftware(&protocol.Software{Release: status.Version, LatestVersion: status.LatestVersion}), formatSoftware(status.Validator))
		}
	}
	return rows.Flush()
}
