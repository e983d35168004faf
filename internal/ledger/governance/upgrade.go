package governance

import "github.com/ciderlane/fedledger/protocol"

func (s *State) requestUpgrade(context Context, version uint64) error {
	switch {
	case version == context.Version+1:
		s.Record.Upgrade = protocol.PendingUpgrade{Version: version, Sequence: s.Record.Sequence}
	case version == context.Version && s.Record.Upgrade.Version != 0:
		s.Record.Upgrade = protocol.PendingUpgrade{}
	default:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network runs protocol version %d, so it cannot upgrade to version %d", context.Version, version)
	}
	return nil
}

// activateUpgrade modifies s, a private copy for the round in which the validator keys of rekeyed change. It returns
// the version that takes effect, or 0.
func (s *State) activateUpgrade(rekeyed protocol.DepotSet) uint64 {
	s.Record = cloneRecord(s.Record)
	upgrade := &s.Record.Upgrade
	upgrade.Supporters &^= rekeyed
	version := upgrade.Version
	if upgrade.Supporters.Len() < s.GetCommittee().GetQuorum() {
		return 0
	}
	config := protocol.UpgradeConfig(*s.Next.Config, version)
	s.Current.Config, s.Next.Config = &config, &config
	s.storeTask()
	s.Record.Upgrade, s.Record.NextConfig = protocol.PendingUpgrade{}, protocol.HashValue(&config)
	return version
}
