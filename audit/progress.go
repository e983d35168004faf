package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// fileVersion is the format version of the progress file and of the index of an archive.
const fileVersion = 1

const progressFileName = "audit-progress.json"

// fileHeader starts the progress file and the index of an archive.
type fileHeader struct {
	Version   uint64        `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
}

func newFileHeader(networkID protocol.Hash) fileHeader {
	return fileHeader{Version: fileVersion, NetworkID: networkID}
}

// decodeFile decodes the JSON in data into value, if its fileHeader has a supported version
// and networkID.
func decodeFile(data []byte, networkID protocol.Hash, latestVersion uint64, value any) error {
	var header fileHeader
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	if err := protocol.CheckVersion("the file", header.Version, latestVersion); err != nil {
		return err
	}
	if header.NetworkID != networkID {
		return fmt.Errorf("the file belongs to network %s, expected %s", header.NetworkID, networkID)
	}
	return json.Unmarshal(data, value)
}

// progressRecord is the content of the progress file. It refers to the log of the checkpoint
// in the same directory, which the client only ever extends.
type progressRecord struct {
	fileHeader
	// FirstIndex is the number of summaries at the checkpoint before the first audit.
	FirstIndex uint64 `json:"first_index"`
	// Ledger holds the summaries whose blocks are verified. Content holds those whose blobs and recomputed
	// model are verified too, and Models those whose model files were also read. Expired
	// holds those whose content was reported as expired.
	Ledger  indexSet `json:"ledger"`
	Content indexSet `json:"content"`
	Models  indexSet `json:"models"`
	Expired indexSet `json:"expired"`
	// EarlierContent holds the Content of releases up to 0.3, which did not record whether they read the model files.
	EarlierContent indexSet `json:"earlier_content,omitzero"`
	// FirstRetainedRound is the first round whose blobs were retained at the directory's first checkpoint.
	FirstRetainedRound uint64 `json:"first_retained_round,omitzero"`
	// FirstRetainedVoidRound is the further limit for void rounds at that checkpoint.
	FirstRetainedVoidRound uint64 `json:"first_retained_void_round,omitzero"`
	// IsAwaitingView is true until those two are set.
	IsAwaitingView bool `json:"awaiting_view,omitzero"`
	// MissedCount counts the rounds retained there that joined Expired, until an audit fails for them.
	MissedCount uint64 `json:"missed_count,omitzero"`
	// SampleSeed is the seed of an unfinished sample, or zero.
	SampleSeed uint64 `json:"sample_seed,string"`
}

// decodeProgressRecord decodes the record of a log with summaryCount summaries.
func decodeProgressRecord(data []byte, networkID protocol.Hash, summaryCount uint64) (record progressRecord, err error) {
	if err := durable.ParseChecksummedJSON("the file", data, fileVersion, &record); err != nil {
		return record, err
	}
	if err := decodeFile(data, networkID, fileVersion, &record); err != nil {
		return record, err
	}
	if !bytes.Contains(data, []byte(`"models":`)) {
		record.EarlierContent = slices.Clone(record.Content)
	}
	if record.FirstIndex > summaryCount {
		return record, fmt.Errorf("first_index is %d, but the stored checkpoint has %d summaries", record.FirstIndex, summaryCount)
	}
	return record, errors.Join(record.Ledger.validate(summaryCount), record.Content.validate(summaryCount),
		record.Models.validate(summaryCount), record.Expired.validate(summaryCount), record.EarlierContent.validate(summaryCount))
}

// progressFile records which rounds are verified, so that a later audit resumes.
type progressFile struct {
	// path is empty without a state directory.
	path         string
	isLedgerOnly bool
	// readsModels is true if the audit checks that the model files are served.
	readsModels bool
	record      progressRecord
	saveTime    time.Time
	// isContinuous is true if the caller relies on audits to verify each round before it expires.
	isContinuous bool
}

func loadProgressFile(options *Options, lightClient *client.Client) (*progressFile, error) {
	networkID, view := lightClient.GetNetwork().ID, lightClient.GetView()
	p := &progressFile{isLedgerOnly: options.IsLedgerOnly, readsModels: !options.IsLedgerOnly && !options.SkipsModelDownloads, record: progressRecord{fileHeader: newFileHeader(networkID)}}
	if options.StateDirectory == "" {
		p.record.IsAwaitingView = true
		return p, nil
	}
	p.path, p.isContinuous = filepath.Join(options.StateDirectory, progressFileName), !options.IsArchive
	if options.Task != protocol.DefaultTask {
		p.path = filepath.Join(options.StateDirectory, fmt.Sprintf("task-%s-%s", options.Task, progressFileName))
	}
	if options.IsArchive {
		p.path = filepath.Join(options.StateDirectory, fmt.Sprintf("archive-%.16s-%s", protocol.HashBytes([]byte(options.ArchiveName)).String(), progressFileName))
	}
	if view == nil { // Without its checkpoint, an existing record could describe another log.
		p.record.IsAwaitingView = true
		return p, p.resetDirectory(options.StateDirectory)
	}
	// The stored view has the state of the default task. That of another one follows with the first sync.
	isDefault, summaryCount := options.Task == protocol.DefaultTask, uint64(math.MaxUint64)
	if isDefault {
		summaryCount = view.GetState().SummaryCount
	}
	data, err := durable.ReadFile(durable.OS, p.path, client.MaxStateSize)
	if errors.Is(err, os.ErrNotExist) {
		if p.record.IsAwaitingView = !isDefault; isDefault && !options.IsArchive {
			p.record.FirstIndex = summaryCount
		}
		return p, p.save()
	}
	if err == nil {
		p.record, err = decodeProgressRecord(data, networkID, summaryCount)
	}
	if durable.IsDamage(err) {
		return nil, fmt.Errorf("read %s: %w; delete the file, and audit again from the first round", p.path, err)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", p.path, err)
	}
	if isDefault {
		p.setFirstView(view) // The first audit may have been killed after it stored this view.
	}
	return p, nil
}

// resetDirectory makes the empty record of p that of every task, because all refer to the one stored checkpoint.
func (p *progressFile) resetDirectory(directory string) error {
	entries, _ := os.ReadDir(directory) // The first write reports an unusable path.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "task-") && strings.HasSuffix(entry.Name(), progressFileName) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	if strings.HasPrefix(filepath.Base(p.path), "task-") {
		defaultFile := &progressFile{path: filepath.Join(directory, progressFileName), record: p.record}
		if err := defaultFile.save(); err != nil {
			return err
		}
	}
	return p.save()
}

// setFirstView records view if it is the first one of the state directory.
func (p *progressFile) setFirstView(view *client.View) {
	if p.record.IsAwaitingView {
		state := view.GetState()
		p.record.FirstRetainedRound, p.record.FirstRetainedVoidRound = state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom
		p.record.IsAwaitingView = false
		// Without a state directory, each attempt to follow would lose the oldest round during its replay.
		if p.path == "" {
			p.record.FirstRetainedRound = state.Round.Number
		}
	}
}

// takeMissedCount returns and resets MissedCount in a continuous, full audit.
func (p *progressFile) takeMissedCount() (missedCount uint64) {
	if p.isContinuous && !p.isLedgerOnly {
		missedCount, p.record.MissedCount = p.record.MissedCount, 0
	}
	return missedCount
}

// isVerified reports whether the summary with index is verified at the level of this audit.
func (p *progressFile) isVerified(index uint64) bool {
	switch {
	case p.isLedgerOnly:
		return p.record.Ledger.containsIndex(index)
	case p.readsModels:
		return p.record.Models.containsIndex(index)
	default:
		return p.record.Content.containsIndex(index)
	}
}

// isCovered reports whether an audit without a selection omits the summary with index.
func (p *progressFile) isCovered(index uint64) bool {
	return index < p.record.FirstIndex || p.isVerified(index) || p.record.Expired.containsIndex(index)
}

// isUnaudited reports whether the summary with index is covered only by the stored checkpoint.
func (p *progressFile) isUnaudited(index uint64) bool {
	return index < p.record.FirstIndex && !p.isVerified(index) && !p.record.Expired.containsIndex(index)
}

// chooseSampleSeed returns requestedSeed, else the seed of the unfinished sample, else a
// random one.
func (p *progressFile) chooseSampleSeed(requestedSeed uint64) uint64 {
	if requestedSeed != 0 {
		p.record.SampleSeed = requestedSeed
	} else if p.record.SampleSeed == 0 {
		p.record.SampleSeed = rand.Uint64() | 1 // The runtime seeds ChaCha8 from the system.
	}
	return p.record.SampleSeed
}

func (p *progressFile) finishSample() { p.record.SampleSeed = 0 }

// isRecomputed reports whether a full audit repeats the summary with index only because its earlier level is unknown.
func (p *progressFile) isRecomputed(index uint64) bool {
	return p.readsModels && p.record.EarlierContent.containsIndex(index) && !p.record.Models.containsIndex(index)
}

func (p *progressFile) recordRound(round *RoundReport) error {
	record := &p.record
	record.Ledger = record.Ledger.addIndex(round.Index)
	switch round.Content {
	case ContentVerified, ContentNone:
		record.Content = record.Content.addIndex(round.Index)
		if p.readsModels || round.Content == ContentNone {
			record.Models = record.Models.addIndex(round.Index)
		}
	case ContentExpired:
		wasRetained := round.Round >= record.FirstRetainedRound && (round.Outcome != protocol.OutcomeVoid || round.Round >= record.FirstRetainedVoidRound)
		if wasRetained && !p.isCovered(round.Index) && !p.isRecomputed(round.Index) {
			record.MissedCount++
		}
		record.Expired = record.Expired.addIndex(round.Index)
	case ContentNotChecked:
	}
	if time.Since(p.saveTime) < saveInterval {
		return nil
	}
	return p.save()
}

func (p *progressFile) save() error {
	if p.path == "" {
		return nil
	}
	data, err := durable.FormatChecksummedJSON(&p.record)
	if err != nil {
		return err
	}
	p.saveTime = time.Now()
	return durable.WriteFile(durable.OS, p.path, data)
}
