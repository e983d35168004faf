package protocol

import (
	"slices"
	"strings"
)

// DomainUnitReport is the domain of a SignedUnitReport.
const DomainUnitReport Domain = "unit-report"

const (
	// UnitReportInterval is the most round numbers between two reports of a running unit: one day
	// at the default period.
	UnitReportInterval = 288
	// MaxReleaseLength limits Software.Release in a report.
	MaxReleaseLength = 64
	// MaxUnitReportSize limits an encoded SignedUnitReport.
	MaxUnitReportSize = 372 + 4 + maxReportedTasksLength + 2 + 5*MaxArchitectureCount
	// maxReportedTasksLength holds MaxTaskCount of the longest names.
	maxReportedTasksLength = 33 * MaxTaskCount
	// MaxSensorKeyLength limits MissingSensorKey in a report.
	MaxSensorKeyLength = 23
	// MaxArchitectureCount limits the architectures in a report.
	MaxArchitectureCount = 6
)

// Software describes a running binary.
type Software struct {
	_       struct{} `cbor:",toarray"`
	Release string   `json:"release"`
	// LatestVersion is the newest protocol version that it supports, along with all earlier ones.
	LatestVersion uint64 `json:"latest_protocol_version"`
}

// FailureCause is the reason why a sampled unit saved no update.
type FailureCause string

// Causes of a failure.
const (
	CauseTrainer FailureCause = "trainer"
	CauseData    FailureCause = "data"
	CauseQuota   FailureCause = "quota"
	CauseLink    FailureCause = "link"
	CauseDisk    FailureCause = "disk"
	// CauseBase is a frozen base that is still downloading. It needs protocol version 5, and so is known to all stores.
	CauseBase FailureCause = "base"
)

// UnitFailure is a sampled round without a saved update. The zero value is no failure.
type UnitFailure struct {
	_     struct{}     `cbor:",toarray"`
	Round uint64       `json:"round"`
	Cause FailureCause `json:"cause"`
}

// UnitReport is what a unit says about itself. It is not a part of the ledger, and no rule depends on it.
type UnitReport struct {
	_    struct{}  `cbor:",toarray"`
	Unit PublicKey `json:"unit"`
	// Round is the current round. It orders the reports of a unit, so a replay changes nothing.
	Round    uint64   `json:"round"`
	Software Software `json:"software"`
	// LastFailure is the last failure since the unit started.
	LastFailure UnitFailure `json:"last_failure"`

	UnitReportExtension `cbor:"extension"`
}

// UnitReportExtension holds the fields of a UnitReport that stores of release 0.2 refuse.
type UnitReportExtension struct {
	// Architectures holds those that the trainer declares, and then empty strings.
	Architectures [MaxArchitectureCount]Architecture `cbor:"1,keyasint,omitempty,omitzero" json:"architectures,omitzero"`
	// MissingSensorKey is the key of the section [sensor] without which the unit cannot read its file, or empty.
	// Stores of release 0.4 refuse it.
	MissingSensorKey string `cbor:"2,keyasint,omitempty" json:"missing_sensor_key,omitempty"`
	// Tasks holds the names of the tasks other than DefaultTask for which the unit has a trainer, separated by
	// spaces. Stores of release 0.4 refuse it.
	Tasks string `cbor:"3,keyasint,omitempty" json:"tasks,omitempty"`
	// MonthlyByteLimit is the unit's limit on its traffic, or zero. It is set only from protocol version 5.
	MonthlyByteLimit uint64 `cbor:"4,keyasint,omitempty" json:"monthly_byte_limit,omitempty"`
	// TrainerSets has, for each of Architectures, bit 0 if the trainer of DefaultTask declares it, and bit i for the
	// i-th name in Tasks. It is zero if Tasks is empty.
	TrainerSets [MaxArchitectureCount]uint32 `cbor:"5,keyasint,omitempty,omitzero" json:"trainer_sets,omitzero"`
}

// SignedUnitReport is a report with the signature of its unit.
type SignedUnitReport struct {
	_         struct{} `cbor:",toarray"`
	Report    UnitReport
	Signature Signature
}

// SignUnitReport sets the unit of report to key, and signs it.
func SignUnitReport(networkID Hash, key *PrivateKey, report UnitReport) *SignedUnitReport {
	report.Unit = key.GetPublicKey()
	return &SignedUnitReport{Report: report, Signature: key.Sign(BuildSignedMessage(DomainUnitReport, networkID, &report))}
}

// Verify checks the values and the signature of s.
func (s *SignedUnitReport) Verify(networkID Hash) error {
	release, failure, sensorKey := s.Report.Software.Release, s.Report.LastFailure, s.Report.MissingSensorKey
	causes := []FailureCause{CauseTrainer, CauseData, CauseQuota, CauseLink, CauseDisk, CauseBase}
	isKnownCause := slices.Contains(causes, failure.Cause)
	for _, architecture := range s.Report.Architectures {
		if err := architecture.Validate(); architecture != "" && err != nil {
			return err
		}
	}
	switch {
	case len(release) > MaxReleaseLength || strings.ContainsFunc(release, func(character rune) bool { return character <= ' ' || character > '~' }):
		return Errorf(CodeInvalidValue, "release is %q, expected at most %d visible ASCII characters", release, MaxReleaseLength)
	case len(sensorKey) > MaxSensorKeyLength || strings.Trim(sensorKey, "abcdefghijklmnopqrstuvwxyz_") != "":
		return Errorf(CodeInvalidValue, "missing sensor key is %q, expected at most %d lower-case letters and underscores",
			sensorKey, MaxSensorKeyLength)
	case len(s.Report.Tasks) > maxReportedTasksLength || strings.Trim(s.Report.Tasks, taskNameCharacters+" ") != "":
		return Errorf(CodeInvalidValue, "tasks is %.64q, expected at most %d bytes of task names and spaces",
			s.Report.Tasks, maxReportedTasksLength)
	case failure != (UnitFailure{}) && (!isKnownCause || failure.Round > s.Report.Round):
		return Errorf(CodeInvalidValue, "failure has cause %q and round %d, expected a known cause and at most round %d", failure.Cause, failure.Round, s.Report.Round)
	case !s.Report.Unit.Verify(BuildSignedMessage(DomainUnitReport, networkID, &s.Report), s.Signature):
		return Errorf(CodeInvalidSignature, "report signature of unit %s is invalid", s.Report.Unit)
	default:
		return nil
	}
}
