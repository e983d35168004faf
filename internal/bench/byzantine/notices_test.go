package byzantine

import (
	"net"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type recordingSocket struct {
	net.PacketConn
	datagrams [][]byte
}

func (s *recordingSocket) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	s.datagrams = append(s.datagrams, datagram)
	return len(datagram), nil
}

func TestEndlessQueueReplacesEachInvitationWithAnAuthenticConfirmation(t *testing.T) {
	node, _ := newTestNode(t, Conditions{Behaviors: []Behavior{EndlessQueue}, Colluders: colluders})
	tokens, recorder := notice.Secret{1}.DeriveTokens(protocol.Hash{}, protocol.Hash{}), &recordingSocket{}
	socket := &noticeSocket{PacketConn: recorder, store: &store{Node: node}}
	socket.SetTokenSource(func(notice.Nonce) *notice.Tokens { return tokens })
	for _, status := range []notice.InvitationStatus{notice.StatusConnect, notice.StatusOpened} {
		testutil.RequireValue(socket.WriteTo(protocol.Encode(tokens.NewInvitation(status, 7, 0)), nil))
	}
	expected := protocol.Encode(tokens.NewInvitation(notice.StatusQueued, 7, 0))
	testutil.RequireEqual(t, "datagrams", recorder.datagrams, [][]byte{expected, expected})
}
