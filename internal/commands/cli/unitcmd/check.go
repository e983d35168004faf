package unitcmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	trainercommand "github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

type checkResult struct {
	Name     string `json:"name"`
	IsPassed bool   `json:"passed"`
	Detail   string `json:"detail"`
}

// unitChecker examines a unit without changing its directory, so the daemon may be running.
type unitChecker struct {
	settings    *config.Unit
	environment daemon.Environment
	client      *client.Task
	key         protocol.PublicKey
	// isExperiment tells that the task has the trainer of its source, and so installs no model.
	isExperiment bool
	// source is nil if the unit reads no sensor file.
	source *privacy.LogSource
	// trainerSource is source, or a generated series if a trainer command would get unlogged noisy counts.
	trainerSource privacy.Source
	// workDirectory is that of trainer, which is nil unless it has trained.
	workDirectory string
	trainer       trainer.Trainer
}

func NewUnitCheckCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	command := &cobra.Command{
		Use:   "check --config FILE [--task NAME]",
		Short: "Check a unit's key, connectivity, enrollment, sensor, trainer and last receipt",
		Long:  "Check a unit's key, connectivity, enrollment, sensor, trainer and last receipt. It downloads the unit list and the\n8-bit models, trains once without uploading, and evaluates and predicts with the models that the stop\nserves and scores. The daemon may be running.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			checker := &unitChecker{settings: config.NewUnit(), environment: daemon.NewEnvironment(command.ErrOrStderr())}
			if err := cmdutil.LoadConfigFile(command, checker.settings); err != nil {
				return err
			}
			flags.GenesisPath, flags.StoreURLs = checker.settings.GenesisFile, checker.settings.MirrorURLs
			flags.UnitStorage = unit.NewReadOnlyStorage(vfs.Default, checker.settings.DataDirectory)
			if checker.client, err = flags.OpenTask(command); err != nil {
				return err
			}
			defer checker.client.Close()
			// The daemon's trainer may be using the work directory in the data directory.
			if checker.workDirectory, err = os.MkdirTemp("", "fedledger-unit-check-"); err != nil {
				return err
			}
			defer os.RemoveAll(checker.workDirectory)
			results, checkErr := checker.runChecks(command.Context())
			if flags.IsJSON {
				return errors.Join(checkErr, cmdutil.WriteJSON(command.OutOrStdout(), results))
			}
			table := cmdutil.NewTable(command.OutOrStdout(), "CHECK", "RESULT", "DETAIL")
			for _, result := range results {
				table.AddRow(result.Name, map[bool]string{true: "ok", false: "FAILED"}[result.IsPassed], result.Detail)
			}
			return errors.Join(checkErr, table.Flush())
		},
	}
	command.Flags().BoolVar(&flags.IsJSON, "json", false, "print the result as JSON")
	flags.RegisterTask(command)
	return command
}

// runChecks runs every check whose inputs are available, and returns the first failure.
func (c *unitChecker) runChecks(ctx context.Context) (results []checkResult, firstErr error) {
	runCheck := func(name string, check func(context.Context) (string, error)) bool {
		detail, err := check(ctx)
		if err != nil {
			detail = err.Error()
			if firstErr == nil {
				firstErr = fmt.Errorf("check %q failed: %w", name, err)
			}
		}
		results = append(results, checkResult{Name: name, IsPassed: err == nil, Detail: detail})
		return err == nil
	}
	hasKey := runCheck("key", c.checkKey)
	isConnected := runCheck("connectivity", c.checkConnectivity)
	if isConnected && hasKey {
		runCheck("enrollment", c.checkEnrollment)
	}
	if isConnected && (c.client.GetName() == protocol.DefaultTask || runCheck("task", c.checkTask)) {
		if runCheck("sensor", c.checkSensor) && hasKey {
			runCheck("trainer", c.checkTrainer)
		}
		if err := c.checkInstallation(ctx); err != nil {
			runCheck("models", func(context.Context) (string, error) { return "", err })
		} else if c.trainer != nil {
			runCheck("models", c.checkStopModels)
		}
	}
	runCheck("last receipt", c.checkLastReceipt)
	return results, firstErr
}

func (c *unitChecker) checkKey(context.Context) (detail string, err error) {
	c.key, err = readUnitKey(c.settings)
	return c.key.String(), err
}

func (c *unitChecker) checkConnectivity(ctx context.Context) (string, error) {
	result, err := c.client.Client.SyncAll(ctx)
	if err == nil && c.client.GetName() == protocol.DefaultTask { // checkTask loads any other.
		_, err = c.client.LoadView(ctx, result.View)
	}
	if err != nil {
		return "", err
	}
	// The first sync of a new unit accepts one mirror, but none after a restart does.
	mirrorCount := len(slices.Compact(slices.Sorted(slices.Values(c.settings.MirrorURLs))))
	if requiredCount := min(c.client.GetCommittee().GetWeakQuorum(), mirrorCount); result.ComparedCount < requiredCount {
		return "", fmt.Errorf("%w: %s verified, but a unit needs %d after a restart: %s",
			client.ErrUnavailable, cmdutil.FormatCount(result.ComparedCount, "mirror"), requiredCount, fmt.Sprint(result.Failures))
	}
	return fmt.Sprintf("%s verified, %d failed; round %d at height %d",
		cmdutil.FormatCount(result.ComparedCount, "source"), len(result.Failures), result.View.GetRound().Number, result.View.GetHeight()), nil
}

func (c *unitChecker) checkEnrollment(ctx context.Context) (string, error) {
	view := c.client.Client.GetView()
	enrolled, err := c.client.FindUnit(ctx, view.GetState().Units, c.key)
	if protocol.GetErrorCode(err) == protocol.CodeUnknownUnit {
		record, err := client.GetTypedObject[protocol.Governance](ctx, c.client.Client, view.GetState().Governance)
		if err != nil {
			return "", err
		}
		if waiting, isWaiting := record.FindWaitingUnit(c.key); isWaiting {
			return fmt.Sprintf("enrolled as %q by a swap; active within %s", waiting.Unit.Name,
				cmdutil.FormatCount(1+int(waiting.RemainingRounds), "round")), nil
		}
	}
	name, isSampled, sampleErr := view.GetState().FindSampledTask(c.key, c.client.NewObjectSource(ctx))
	detail := fmt.Sprintf("enrolled as %q; sampled in round %d: %t", enrolled.Name, view.GetRound().Number, isSampled)
	if isSampled && view.GetState().HasTasks() {
		detail += ", for task " + name.String()
	}
	return detail, errors.Join(err, sampleErr)
}

// checkTask selects the settings with which the unit runs a task other than "default".
func (c *unitChecker) checkTask(ctx context.Context) (string, error) {
	name, configuredNames := c.client.GetName(), c.settings.ListTaskNames()
	view, err := c.client.LoadView(ctx, c.client.Client.GetView())
	if err != nil {
		return "", err
	}
	directory, err := c.client.ListTasks(ctx, view)
	if err != nil {
		return "", err
	}
	provider := directory.FindTrainerTask(name, configuredNames)
	if provider != protocol.DefaultTask && !slices.Contains(configuredNames, provider) {
		return "", fmt.Errorf("the configuration has no section [tasks.%s], so the unit does not run %s", provider, name)
	}
	c.settings, c.isExperiment = c.settings.SelectTask(provider), provider != name
	index, _ := directory.FindTask(name) // LoadView has found it.
	isEligible, err := directory.Tasks[index].IsEligible(c.key, c.client.NewObjectSource(ctx))
	return fmt.Sprintf("%s; this unit is eligible: %t; trainer and data of %s", directory.Tasks[index].Status, isEligible,
		provider), err
}

func (c *unitChecker) checkSensor(ctx context.Context) (string, error) {
	c.source = daemon.NewSensorSource(c.settings, &c.client.GetNetwork().Genesis, vfs.Default, slog.New(slog.DiscardHandler))
	if c.source == nil {
		return "none; trainer_command reads its own data, to which the unit adds no noise", nil
	}
	c.source.IsReadOnly, c.source.UsesOnlyLog, c.trainerSource = true, len(c.settings.TrainerCommand) > 0, c.source
	view := c.client.GetView()
	roundConfig, err := c.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return "", err
	}
	timeSeries, err := c.source.LoadExactSeries(training.NewClock(view, roundConfig))
	if errors.Is(err, sensorfile.ErrNotSensorFile) && len(c.settings.TrainerCommand) > 0 {
		return "", fmt.Errorf("%w; for other data, set raw_data = true", err)
	} else if err != nil {
		return "", err
	}
	if err := checkOwnerCanRead(ctx, c.settings.DataDirectory, c.settings.DataFile); err != nil {
		return "", err
	}
	readings, err := c.source.Read(training.NewClock(view, roundConfig))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s up to %s, %s", cmdutil.FormatCount(timeSeries.CountReadings(), "hour"),
		series.FormatHour(timeSeries.GetLocalHour(len(timeSeries.Counts)-1)), readings.Report), nil
}

// checkTrainer trains on the current model and encodes the update, within one round period.
func (c *unitChecker) checkTrainer(ctx context.Context) (string, error) {
	view := c.client.GetView()
	roundConfig, err := c.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return "", err
	}
	if detail, err := c.checkFrozenBase(roundConfig.Schema.FrozenBase); detail != "" || err != nil {
		return detail, err
	}
	base, _, err := c.downloadModel(ctx, view.GetQuantizedFile())
	if err != nil {
		return "", err
	}
	settings := *c.settings
	settings.DataDirectory = c.workDirectory
	settings.ModelFile = filepath.Join(c.settings.GetModelDirectory(), "unused") // It locates the frozen bases.
	unitTrainer, err := daemon.NewTrainer(&settings, c.source, c.environment.LogOutput)
	if err != nil {
		return "", err
	}
	startTime, timeLeft := time.Now(), roundConfig.Parameters.RoundPeriod.ToDuration()
	ctx, cancel := context.WithTimeout(ctx, 2*timeLeft+time.Minute) // Training, evaluation and a forecast.
	defer cancel()
	request := training.NewRequest(view, roundConfig, base, timeLeft)
	result, err := unitTrainer.Train(ctx, request)
	var dataNote string
	if program, isCommand := unitTrainer.(*trainercommand.Trainer); isCommand && errors.Is(err, privacy.ErrUnloggedHistory) {
		c.trainerSource, dataNote = privacy.NewStaticSource(series.GenerateSeries(1, 0), privacy.NoiseKey{}), ", on generated readings, because the unit has not trained yet"
		if err = program.SetData(c.trainerSource, ""); err == nil {
			result, err = unitTrainer.Train(ctx, request)
		}
	}
	if errors.Is(err, privacy.ErrWithheldHistory) {
		return "not run yet: " + err.Error(), nil
	} else if err != nil {
		return "", err
	}
	blob, err := training.EncodeUpdate(roundConfig, base, result.Model, view.GetRound(), c.key)
	if err != nil {
		return "", err
	}
	description := fmt.Sprintf("loss %.4g and an update of %s in %v", result.Loss, cmdutil.FormatBytes(uint64(len(blob))), time.Since(startTime).Round(time.Millisecond)) + dataNote
	if len(result.Metrics)+len(request.Metrics) > 0 {
		description += "; metrics " + strings.TrimPrefix(fmt.Sprint(result.Metrics), "map")
	}
	var noiseKey masking.Key // Only the error is used.
	if err := noiseKey.AddMetrics(&protocol.Envelope{}, &roundConfig.Parameters, view.GetRound(), result); err != nil {
		description += "; not published: " + strings.ReplaceAll(err.Error(), "\n", ", ")
	}
	c.trainer = unitTrainer
	inference, err := c.checkInference(ctx, request)
	if architectures := trainer.ListArchitectures(unitTrainer); len(architectures) > 0 {
		return fmt.Sprintf("%s; %s; declares the architectures %v", description, inference, architectures), err
	}
	return description + "; " + inference + "; declares no architectures", err
}

func (c *unitChecker) checkLastReceipt(context.Context) (string, error) {
	status, err := unit.ReadStatus(vfs.Default, c.settings.DataDirectory)
	if err != nil || status.LastReceiptPath == "" {
		return "none yet", err
	}
	receipt, err := readcmd.VerifyReceiptFile(c.client.GetNetwork(), status.LastReceiptPath)
	if err != nil {
		return "", fmt.Errorf("%s: %w", status.LastReceiptPath, err)
	}
	return fmt.Sprintf("round %d, saved at %s; %s used this month", receipt.Envelope.Round, cmdutil.FormatTime(receipt.Time), cmdutil.FormatBytes(status.Usage.Bytes)), nil
}
