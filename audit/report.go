package audit

import (
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/protocol"
)

// Plan is the work of an audit.
type Plan struct {
	// RoundCount counts a range of skipped round numbers as one round.
	RoundCount uint64 `json:"round_count"`
	BlobCount  uint64 `json:"blob_count"`
	// DownloadBytes is exact for blobs and approximate for the ledger and the models.
	DownloadBytes uint64 `json:"download_bytes"`
}

// ContentStatus tells what an audit verified of the blobs and model files of a round.
type ContentStatus string

// Content statuses.
const (
	// ContentVerified means that every blob and the three model files are correct.
	ContentVerified ContentStatus = "verified"
	// ContentExpired means that a retention on the ledger has expired the blobs.
	ContentExpired ContentStatus = "expired"
	// ContentNotChecked is the status in a ledger-only audit.
	ContentNotChecked ContentStatus = "not_checked"
	// ContentNone is the status of skipped round numbers.
	ContentNone ContentStatus = "none"
)

// RoundReport is a round whose ledger records are verified.
type RoundReport struct {
	protocol.Summary
	Content    ContentStatus        `json:"content"`
	Exclusions []protocol.Exclusion `json:"exclusions"`
	BlobBytes  uint64               `json:"blob_bytes"`
	// Proposals holds those that committed during the round.
	Proposals []client.ProposalRecord `json:"proposals"`
	// SignerNames holds the depots that signed the served certificate of the block that finished the
	// round, and with it any release or return. It is empty for skipped rounds.
	SignerNames []string `json:"signer_names,omitempty"`
}

// Counts measures completed work.
type Counts struct {
	// RoundCount is the number of round reports, and ExpiredCount that of those with
	// ContentExpired.
	RoundCount   uint64 `json:"round_count"`
	ExpiredCount uint64 `json:"expired_count"`
	BlockCount   uint64 `json:"block_count"`
	// SignatureCount counts the signatures of commit certificates and entries.
	SignatureCount uint64 `json:"signature_count"`
	BlobCount      uint64 `json:"blob_count"`
	BlobBytes      uint64 `json:"blob_bytes"`
}

// Report is the result of an audit. Options.OnRound receives the individual rounds.
type Report struct {
	// Task is Options.Task, and OtherTasks holds the network's other tasks that are not removed.
	Task       protocol.TaskName   `json:"task,omitzero"`
	OtherTasks []protocol.TaskName `json:"other_tasks,omitzero"`
	// Checkpoint is the signed checkpoint to which the audited blocks are tied.
	Checkpoint protocol.Checkpoint `json:"checkpoint"`
	// ComparedCount is the number of sources whose checkpoints were compared.
	ComparedCount int `json:"compared_count"`
	Counts
	// ResumedCount is the number of selected rounds that an earlier audit had verified.
	ResumedCount uint64 `json:"resumed_count"`
	// UnauditedCount is the number of rounds that an audit without a selection omitted because
	// they precede the stored checkpoint, although no earlier audit has verified them.
	UnauditedCount uint64 `json:"unaudited_count,omitzero"`
	// SampleSeed reproduces the sample through Options.SampleSeed.
	SampleSeed uint64 `json:"sample_seed,omitzero,string"`
	// Suspects is sorted by descending suspicion.
	Suspects []Suspect `json:"suspects,omitzero"`
}

// Suspect is a unit whose public updates suggest a fault or an attack. It is a statistical
// finding for operators to examine, and not a proof.
type Suspect struct {
	Unit protocol.PublicKey `json:"unit"`
	// Name is the name of the stop, which is untrusted text.
	Name      string `json:"name"`
	IsRevoked bool   `json:"revoked"`
	// These are the reasons, whose rules package suspect states; at least one is true.
	HasRepeatedExclusions bool `json:"repeated_exclusions"`
	IsOpposing            bool `json:"opposing"`
	IsCoordinated         bool `json:"coordinated"`
	IsDominant            bool `json:"dominant"`
	// UpdateCount counts the committed updates, and ExclusionCount the excluded ones.
	UpdateCount    int `json:"update_count"`
	ExclusionCount int `json:"exclusion_count"`
	// ComparedCount counts the updates that were compared with the others of their round.
	// The other fields are the means of their scores.
	ComparedCount  int     `json:"compared_count"`
	MeanAgreement  float64 `json:"mean_agreement"`
	MeanSimilarity float64 `json:"mean_similarity"`
	MeanDominance  float64 `json:"mean_dominance"`
}

func listSuspects(tracker *suspect.Tracker, registry *protocol.UnitRegistry) []Suspect {
	suspects := []Suspect{}
	for _, finding := range tracker.ListSuspects() {
		unit, err := registry.FindUnit(finding.Unit)
		suspects = append(suspects, Suspect{
			Unit:                  finding.Unit,
			Name:                  unit.Name,
			IsRevoked:             protocol.GetErrorCode(err) == protocol.CodeRevokedUnit,
			HasRepeatedExclusions: finding.HasRepeatedExclusions,
			IsOpposing:            finding.IsOpposing,
			IsCoordinated:         finding.IsCoordinated,
			IsDominant:            finding.IsDominant,
			UpdateCount:           finding.UpdateCount,
			ExclusionCount:        finding.ExclusionCount,
			ComparedCount:         finding.ComparedCount,
			MeanAgreement:         finding.MeanScores.Agreement,
			MeanSimilarity:        finding.MeanScores.Similarity,
			MeanDominance:         finding.MeanScores.Dominance,
		})
	}
	return suspects
}

// Failure is a failed verification of a round. It matches client.ErrVerification.
type Failure struct {
	Round uint64
	// Height is the height of the invalid block, or of the block that commits to the invalid
	// content.
	Height uint64
	// Err describes what differs.
	Err error
}

func (f *Failure) Error() string {
	return fmt.Sprintf("round %d, height %d: %v", f.Round, f.Height, f.Err)
}

func (f *Failure) Unwrap() []error { return []error{client.ErrVerification, f.Err} }

// location is the round and height to which an error refers.
type location struct{ round, height uint64 }

func (l location) newFailure(format string, arguments ...any) error {
	return &Failure{Round: l.round, Height: l.height, Err: fmt.Errorf(format, arguments...)}
}

// wrapFetchError names the location and the item in err, an error of the client or nil.
// The result is a *Failure if err is a verification error.
func (l location) wrapFetchError(item string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrVerification):
		return l.newFailure("%s: %w", item, err)
	default:
		return fmt.Errorf("round %d, height %d: %s: %w", l.round, l.height, item, err)
	}
}
