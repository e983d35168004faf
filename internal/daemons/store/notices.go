package store

import (
	"context"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/protocol"
)

func (s *Store) openNotices() error {
	c := &s.config
	s.notices = notices.NewService(notices.Options{
		NetworkID: c.Network.ID, Key: c.Key, Ledger: s.mirror.GetDB(), GetHead: s.getNoticeHead,
		Admit: s.admission.WaitForNotices, Logger: c.Logger, Registerer: c.Registerer,
	})
	return nil
}

// getNoticeHead returns nil while the store knows that its stored head is old. Units then use TLS, over which
// forwardingRoutes leads them to a successor.
func (s *Store) getNoticeHead() *protocol.Head {
	if s.mirror.GetUnstoredLedger() != nil {
		return nil
	}
	return s.mirror.GetHead().Value
}

// serveDatagrams uses the address and port number of the TLS listener, so the roster needs no further address.
func (s *Store) serveDatagrams(ctx context.Context) error {
	s.notices.Run(ctx, s.config.Stack, s.config.Listener.Addr().String())
	return nil
}
