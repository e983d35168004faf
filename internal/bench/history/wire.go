package history

import "github.com/fxamacker/cbor/v2"

// The types of docs/protocol.md. Fields that no rule reads stay encoded.

type (
	digest    = [32]byte
	publicKey = [32]byte
	roster    = []depot
)

const (
	commitVoteType = 3

	actionChangeParameters = 3
	actionRollBack         = 5
	actionReplaceModel     = 6
	actionAbandonRound     = 10

	phaseGenesis = "genesis"
	phaseOpen    = "open"

	outcomeAggregated = "aggregated"
	outcomeVoid       = "void"
)

type entry struct {
	Update     *availabilityCertificate `cbor:"1,keyasint,omitempty"`
	Model      *modelCertificate        `cbor:"2,keyasint,omitempty"`
	Proposal   *signedProposal          `cbor:"3,keyasint,omitempty"`
	Evaluation *signedEvaluation        `cbor:"4,keyasint,omitempty"`
}

type multiSignature struct {
	_          struct{} `cbor:",toarray"`
	Signers    uint16
	Signatures [][64]byte
}

type validatorSet struct {
	_                   struct{} `cbor:",toarray"`
	Epoch, ChangeHeight uint64
	Keys                []publicKey
}

type depot struct {
	_                                           struct{} `cbor:",toarray"`
	Name                                        string
	OperatorKey, ValidatorKey, VRFKey, StoreKey publicKey
	Endpoints                                   cbor.RawMessage
}

type unit struct {
	_    struct{} `cbor:",toarray"`
	Key  publicKey
	Name string
}

type unitRegistry struct {
	_               struct{} `cbor:",toarray"`
	Active, Revoked []unit
}

type parameters struct {
	_                                                                struct{} `cbor:",toarray"`
	RoundPeriodMs, MinRoundDurationMs                                int64
	SampleSize, MinUpdates                                           uint32
	L2Bounds                                                         []uint32
	Momentum, ReplayWindow                                           uint32
	WriteQuorum                                                      uint8
	MinBlockIntervalMs, ViewTimeoutMs, MaxClockSkewMs, RepairDelayMs int64
	TrainerConfig                                                    string
	Extension                                                        extension
}

type tensorSpec struct {
	_             struct{} `cbor:",toarray"`
	Name, Dtype   string
	Shape         []uint32
	Group         int
	IsNonNegative bool
	Extension     extension
}

type groupSpec struct {
	_           struct{} `cbor:",toarray"`
	Name        string
	HasMomentum bool
	Extension   extension
}

type schema struct {
	_         struct{} `cbor:",toarray"`
	Tensors   []tensorSpec
	Groups    []groupSpec
	Extension extension
}

type config struct {
	_          struct{} `cbor:",toarray"`
	Parameters parameters
	Schema     schema
}

type modelHashes struct {
	_                           struct{} `cbor:",toarray"`
	Model, Quantized, Optimizer digest
	Extension                   extension
}

type header struct {
	_               struct{} `cbor:",toarray"`
	Version, Height uint64
	TimeMs          int64
	Parent          digest
	Proposer        uint8
	EntryCount      uint32
	EntriesRoot     digest
	SeedProof       []byte
	State           digest
	UpdateCount     uint32
	Epoch           uint64
	Validators      digest
}

type block struct {
	_       struct{} `cbor:",toarray"`
	Header  header
	Entries []entry
}

type vote struct {
	_            struct{} `cbor:",toarray"`
	Type         uint8
	Height, View uint64
	Block        digest
}

type voteCertificate struct {
	_          struct{} `cbor:",toarray"`
	Vote       vote
	Signatures multiSignature
}

type committedBlock struct {
	_           struct{} `cbor:",toarray"`
	Block       block
	Certificate voteCertificate
}

type envelope struct {
	_               struct{} `cbor:",toarray"`
	Round           uint64
	Unit            publicKey
	BaseModel, Blob digest
	Loss            uint32
	Extension       extension
}

type signedEnvelope struct {
	_         struct{} `cbor:",toarray"`
	Envelope  envelope
	Signature [64]byte
}

type availabilityCertificate struct {
	_            struct{} `cbor:",toarray"`
	Signed       signedEnvelope
	SquaredNorms []uint64
	Attestations multiSignature
}

type modelStatement struct {
	_         struct{} `cbor:",toarray"`
	Round     uint64
	Manifest  digest
	Model     modelHashes
	Extension extension
}

type modelCertificate struct {
	_            struct{} `cbor:",toarray"`
	Statement    modelStatement
	Attestations multiSignature
}

type proposal struct {
	_                              struct{} `cbor:",toarray"`
	Version, Sequence, ExpiryRound uint64
	Action                         map[int]cbor.RawMessage
	Extension                      extension
}

type signedProposal struct {
	_          struct{} `cbor:",toarray"`
	Proposal   proposal
	Signatures []keySignature
	Extension  extension
}

type keySignature struct {
	_         struct{} `cbor:",toarray"`
	Key       publicKey
	Signature [64]byte
}

type plainSignedProposal signedProposal

func (v signedProposal) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainSignedProposal(v), v.Extension)
}

func (v *signedProposal) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainSignedProposal)(v), 2)
}

type round struct {
	_                      struct{} `cbor:",toarray"`
	Number                 uint64
	Phase                  string
	OpenHeight             uint64
	OpenTimeMs, DeadlineMs int64
	Seed, SampleThreshold  digest
	SampledCount           uint32
	BaseModel              modelHashes
	ReplayStart            uint64
	Manifest               digest
}

type retention struct {
	_                       struct{} `cbor:",toarray"`
	BlobRounds, ModelRounds uint64
}

type state struct {
	_                                     struct{} `cbor:",toarray"`
	Version                               uint64
	Round                                 round
	Config, Roster, Units, Governance     digest
	SummaryCount                          uint64
	LastSummary                           digest
	Retention                             retention
	BlobsRetainedFrom, ModelsRetainedFrom uint64
	Extension                             extension
}

type committedUpdate struct {
	_            struct{} `cbor:",toarray"`
	Unit         publicKey
	Blob         digest
	Loss         uint32
	SquaredNorms []uint64
	Holders      uint16
	Extension    extension
}

type exclusion struct {
	_     struct{} `cbor:",toarray"`
	Unit  publicKey
	Rule  string
	Group uint8
	Value uint64
}

type manifest struct {
	_                            struct{} `cbor:",toarray"`
	Version, Round, CutoffHeight uint64
	CutoffTimeMs                 int64
	BaseModel                    modelHashes
	Config                       digest
	Sample                       []publicKey
	Updates                      []committedUpdate
	Exclusions                   []exclusion
	BoundUsage                   cbor.RawMessage
	Extension                    extension
}

type summary struct {
	_                                                       struct{} `cbor:",toarray"`
	Version, Index, FirstRound, Round                       uint64
	Outcome, Reason                                         string
	SampledCount, CommittedCount, IncludedCount, MedianLoss uint32
	Manifest                                                digest
	Model                                                   modelHashes
	Config                                                  digest
	OpenHeight, Height                                      uint64
	TimeMs                                                  int64
	Previous                                                digest
	Extension                                               extension
}

type checkpoint struct {
	_    struct{} `cbor:",toarray"`
	Size uint64
	Root digest
}

type signedCheckpoint struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint checkpoint
	Signatures multiSignature
}

type headerProof struct {
	_      struct{} `cbor:",toarray"`
	Header header
	Proof  []digest
	State  state
}

type head struct {
	_      struct{} `cbor:",toarray"`
	Signed signedCheckpoint
	Last   headerProof
}

type receipt struct {
	_           struct{} `cbor:",toarray"`
	Version     uint64
	Certificate availabilityCertificate
	EntryIndex  uint32
	EntryProof  []digest
	Header      header
	HeaderProof []digest
	Signed      signedCheckpoint
	Transitions cbor.RawMessage
}

func (m modelHashes) listFiles() []digest { return []digest{m.Model, m.Quantized, m.Optimizer} }
