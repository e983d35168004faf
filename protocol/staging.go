package protocol

// DomainStaging is the domain of the statement that a store holds the model of a proposal.
const DomainStaging Domain = "staging"

// SignedProposalExtension holds the fields that version 2 adds to SignedProposal.
type SignedProposalExtension struct {
	// Attestations holds the signatures of the store keys that hold the model of the action. It is
	// set exactly if the action installs a model.
	Attestations *MultiSignature `cbor:"1,keyasint,omitempty,omitzero" json:"attestations,omitzero"`
}

// GetInstalledModel returns the model that a replacement, a rollback or a new task installs, or nil.
func (a *Action) GetInstalledModel() *ModelHashes {
	switch {
	case a.ReplaceModel != nil:
		return &a.ReplaceModel.Model
	case a.RollBackModel != nil:
		return &a.RollBackModel.Model
	case a.AddTask != nil:
		return &a.AddTask.Model
	default:
		return nil
	}
}

// GetInstalledConfig returns the config that a replacement or a new task installs with its model, or nil.
func (a *Action) GetInstalledConfig() *Config {
	switch {
	case a.ReplaceModel != nil:
		return &a.ReplaceModel.Config
	case a.AddTask != nil:
		return &a.AddTask.Config
	default:
		return nil
	}
}

// BuildStagingMessage returns the message with which a store attests that it holds the files of
// the installed model, and keeps them for as long as p can commit.
func (p *Proposal) BuildStagingMessage(networkID Hash) []byte {
	return BuildSignedMessage(DomainStaging, networkID, HashValue(p))
}
