package statuscmd

import (
	"context"
	"io"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

// loadLastRounds sets s.Tasks, and s.lastOpenedSummary if task, which has view, is active and has a recent round.
func (s *statusOutput) loadLastRounds(ctx context.Context, task *client.Task, view *client.View) (err error) {
	if view.GetState().HasTasks() {
		if s.Tasks, err = collectTasks(ctx, task.Client, view, task.GetName()); err == nil {
			selected, _ := findTask(s.Tasks, task.GetName()) // collectTasks includes it.
			if selected.Status == protocol.TaskActive {
				s.lastOpenedSummary = selected.getLastRound()
			} else if selected.removal != nil { // Its candidate never gets a verdict.
				s.Removal, s.Release.Candidate, s.Release.Review = selected.removal.Error(), protocol.Candidate{}, protocol.Review{}
			}
		}
	} else if s.lastOpenedSummary = view.LastSummary; view.LastSummary != nil && view.LastSummary.Reason == protocol.ReasonSkipped {
		s.lastOpenedSummary, err = task.GetSummary(ctx, view.LastSummary.FirstRound-1)
	}
	return err
}

// assessNetwork returns the verdict on the view of lightClient, which was current at syncTime.
func assessNetwork(ctx context.Context, lightClient *client.Client, syncTime time.Time, output *statusOutput,
) (health diagnosis.NetworkHealth, err error) {
	view := lightClient.GetView()
	config, err := lightClient.GetConfig(ctx, view.GetState().Config) // That of a removed task has old network parameters.
	if err != nil {
		return output.NetworkHealth, err
	}
	observation := &diagnosis.Observation{
		Header: &view.Head.Last.Header, State: view.GetState(), Parameters: &config.Parameters, Roster: &view.Roster,
		Reports: storestatus.ListReports(output.Stores), LocalTime: protocol.NewTimestamp(syncTime),
	}
	if !view.GetState().HasTasks() {
		observation.Tasks = []diagnosis.TaskObservation{{
			IsActive: true, Round: view.GetRound(), MinUpdates: config.Parameters.MinUpdates, LastSummary: output.lastOpenedSummary,
		}}
	}
	for _, task := range output.Tasks {
		observed := diagnosis.TaskObservation{
			Name: task.Name, IsActive: task.Status == protocol.TaskActive, Round: &task.Round, MinUpdates: task.minUpdates,
		}
		if observed.IsActive {
			observed.LastSummary = task.getLastRound()
		}
		observation.Tasks = append(observation.Tasks, observed)
	}
	health = diagnosis.AssessNetwork(observation)
	if health.Cause == diagnosis.CauseNone || view.GetHeight() == 0 {
		return health, nil
	}
	parent, err := lightClient.GetHeader(ctx, view.GetHeight()-1)
	if err != nil {
		return health, err
	}
	observation.ParentTime = parent.Header.Time
	return diagnosis.AssessNetwork(observation), nil
}

func printHealth(writer io.Writer, health *diagnosis.NetworkHealth) {
	cmdutil.PrintLine(writer, "%s.", health.Summary)
	if health.Remedy != "" {
		cmdutil.PrintLine(writer, "%s", health.Remedy)
	}
	cmdutil.PrintLine(writer, "")
}

// printStoreWarnings prints the reports that need more than a column of the table.
func printStoreWarnings(writer io.Writer, stores []storestatus.Output) {
	for _, store := range stores {
		status := store.Status
		if store.Health == diagnosis.HealthWrongName {
			cmdutil.PrintLine(writer, "warning: the store at %s has the name %q, but the roster lists it as %q; correct name in its store.toml and restart it",
				store.URL, status.StoreName, status.ListedStoreName)
		}
		if status != nil && status.AwaitedStoreName != "" {
			cmdutil.PrintLine(writer, "warning: the store at %s awaits the store %q of its depot, which it cannot reach; start that or remove it from the roster", store.URL, status.AwaitedStoreName)
		}
		if status != nil && status.ValidatorFault != "" {
			cmdutil.PrintLine(writer, "warning: the store at %s reports: %s", store.URL, status.ValidatorFault)
		}
		if status != nil && (status.LostBlobCount > 0 || status.LostModelFileCount > 0) {
			cmdutil.PrintLine(writer, "warning: the store at %s reports %d saved updates and %d model files as lost: no store has them",
				store.URL, status.LostBlobCount, status.LostModelFileCount)
		}
	}
}
