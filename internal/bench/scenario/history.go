package scenario

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

const restartingReaderName = "restarting-reader"

// runWithRecorder calls run with a new history file of processName.
func (d *Deployment) runWithRecorder(processName string, run func(*history.Recorder) error) error {
	recorder, err := history.CreateRecorder(d.EventDirectory, processName)
	if err != nil {
		return err
	}
	return errors.Join(run(recorder), recorder.Close())
}

// newUnitObserver returns a fleet observer that records each unit as the client "<prefix>-<index>".
func (s *Scenario) newUnitObserver(recorder *history.Recorder, prefix string) func(int, client.Event) {
	return func(unitIndex int, event client.Event) {
		if converted, isRecorded := convertClientEvent(event); isRecorded {
			converted.Client, converted.IsHonest = fmt.Sprintf("%s-%d", prefix, unitIndex), unitIndex >= s.Fleet.OutOfBoundCount
			recorder.Append(converted)
		}
	}
}

func convertClientEvent(event client.Event) (converted history.Event, isRecorded bool) {
	converted = history.Event{ReturnedAt: event.Time, Round: event.Round}
	switch event.Kind {
	case client.EventHead:
		converted.Kind, converted.Body = history.KindHead, protocol.Encode(event.Head)
	case client.EventModel:
		converted.Kind, converted.Hash = history.KindDownload, event.Hash
	case client.EventSubmit:
		converted.Kind, converted.Body = history.KindOffer, protocol.Encode(event.Envelope)
	case client.EventReceipt:
		converted.Kind, converted.Body = history.KindReceipt, protocol.Encode(event.Receipt)
	case client.EventClosed:
		converted.Kind, converted.Body = history.KindClosing, protocol.Encode(event.Envelope)
	default:
		return converted, false
	}
	return converted, true
}

// recordHistory probes the stores while run lasts, and once more after it.
func (o *observer) recordHistory(ctx context.Context, recorder *history.Recorder, run func(context.Context) error) error {
	genesisFile, err := o.network.FormatFile()
	if err != nil {
		return err
	}
	recorder.Append(history.Event{Kind: history.KindGenesis, Body: genesisFile})
	// The checker verifies all content against the genesis file, so the certificate is irrelevant.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: maxIdleProbeConnections}
	transport.DialContext = o.Runtime.Stack.Dial
	defer transport.CloseIdleConnections()
	stores := o.listStores(o.selectDepots(func(*Fault) bool { return false }))
	finalStores := o.listStores(o.getFinalHonestDepots())
	if len(finalStores) == 0 {
		return errors.New("the promise check needs a depot whose stores are never Byzantine and run at the end")
	}
	honestStores := o.listStores(o.selectDepots((*Fault).isByzantine))
	prober := history.NewProber(&http.Client{Transport: transport}, recorder, honestStores)

	probing, stopProbing := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return o.runRestartingReader(probing, recorder, stores) })
	group.Go(func() error {
		defer stopProbing()
		return run(ctx)
	})
	prober.Run(probing)
	if err := group.Wait(); err != nil {
		if ctx.Err() != nil {
			recorder.Append(history.Event{Kind: history.KindInterruption})
		}
		return err
	}
	recovery, cancel := context.WithTimeout(ctx, finalProbeTimeout)
	defer cancel()
	prober.RunFinalProbe(ctx, recovery, finalStores)
	return ctx.Err()
}

// runRestartingReader reopens one client from its state directory again and again, each time with
// the next store as its only source. No honest majority of sources can then hide a client that
// accepts a stale or forged response.
func (o *observer) runRestartingReader(ctx context.Context, recorder *history.Recorder, stores []history.Store) (err error) {
	stateDirectory, err := os.MkdirTemp("", "fedledger-"+restartingReaderName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(stateDirectory)) }()
	var downloadedRound uint64
	for index := 0; notify.WaitForDuration(ctx, readerRestartInterval) == nil; index++ {
		reader, err := o.openClient(o.network, client.Options{StateDirectory: stateDirectory, Mirrors: []string{stores[index%len(stores)].URL}})
		if err != nil {
			return err
		}
		downloadedRound = recordReads(ctx, recorder, reader, downloadedRound)
		if err := reader.Close(); err != nil {
			return err
		}
	}
	return nil
}

// recordReads records one sync of reader, and the download of a model after downloadedRound. It
// returns the last round whose model was downloaded. A faulty source may fail either request.
func recordReads(ctx context.Context, recorder *history.Recorder, reader *client.Client, downloadedRound uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, readerTimeout)
	defer cancel()
	invokedAt := time.Now()
	result, err := reader.Sync(ctx)
	if err != nil {
		return downloadedRound
	}
	recorder.Append(history.Event{Kind: history.KindHead, Client: restartingReaderName, InvokedAt: invokedAt, Body: protocol.Encode(&result.View.Head)})
	file := result.View.GetTrainingFile()
	if file.Round <= downloadedRound {
		return downloadedRound
	}
	invokedAt = time.Now()
	model, err := reader.GetModel(ctx, file)
	if err != nil {
		return downloadedRound
	}
	recorder.Append(history.Event{Kind: history.KindDownload, Client: restartingReaderName, InvokedAt: invokedAt, Round: file.Round, Hash: sha256.Sum256(model)})
	return file.Round
}

// BuildReport merges and checks the event and history files of one run of scenario, which it finds
// anywhere below directories.
func BuildReport(scenario *Scenario, directories ...string) (*Report, error) {
	report, err := mergeEventFiles(scenario, directories...)
	if err != nil {
		return nil, err
	}
	paths, err := findFiles(directories, history.FileExtension)
	if err != nil {
		return nil, err
	}
	record, err := history.ReadRecord(paths)
	if err != nil {
		return nil, err
	}
	record.Events = append(record.Events, scenario.convertFaults(report.Faults)...)
	report.addPromiseCheck(history.Check(record))
	return report, nil
}

func (r *Report) addPromiseCheck(result history.Result) {
	r.PromiseCheck = PromiseCheckReport{Coverage: result.Coverage, ViolationCounts: map[history.Rule]int{}}
	for _, violation := range result.Violations {
		r.PromiseCheck.ViolationCounts[violation.Rule]++
		r.addViolation("%s", violation)
	}
	var savedCount int
	for _, round := range r.Rounds {
		savedCount += round.SavedCount
	}
	if result.Coverage.ReceiptCount < savedCount {
		r.addViolation("the promise check covers %d receipts, but %d updates were saved", result.Coverage.ReceiptCount, savedCount)
	}
}

// findFiles returns the files with extension anywhere below directories.
func findFiles(directories []string, extension string) (paths []string, err error) {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == extension {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}
