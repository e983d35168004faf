package protocol

// Upgrade asks for the next protocol version. The version in force cancels a pending upgrade.
type Upgrade struct {
	_       struct{} `cbor:",toarray"`
	Version uint64   `json:"version"`
}

// SupportUpgrade records that a validator can run the version of the pending upgrade, or is ready for the pending
// DepotChange. That validator alone signs it, with the sequence number of the supported proposal.
type SupportUpgrade struct {
	_          struct{} `cbor:",toarray"`
	DepotIndex uint8    `json:"depot_index"`
}

// PendingUpgrade is a committed Upgrade. It takes effect when a round opens and a quorum of
// validators of that round support it.
type PendingUpgrade struct {
	_       struct{} `cbor:",toarray"`
	Version uint64   `json:"version"`
	// Sequence is the sequence number of the Upgrade proposal.
	Sequence   uint64   `json:"sequence"`
	Supporters DepotSet `json:"supporters"`
}

// CheckSupport returns an error that names the required release if this one cannot follow p.
func (p PendingUpgrade) CheckSupport() error {
	if p.Version <= LatestVersion {
		return nil
	}
	return Errorf(CodeUnsupportedVersion, "the operators have committed an upgrade to protocol version %d, and this release stops at its activation; install fedledger %s or later",
		p.Version, FormatRelease(p.Version))
}

// UpgradeConfig returns the configuration with which a network that has config enters version.
func UpgradeConfig(config Config, version uint64) Config {
	if version == Version2 {
		config.Parameters.enableAggregationRules()
	}
	return config
}
