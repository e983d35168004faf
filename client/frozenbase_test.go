package client_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveFrozenBase makes all stores serve a base of three pieces. The first two stores ignore Range.
func serveFrozenBase(network *mockstore.Network) (base *protocol.FrozenBase, file []byte) {
	file = make([]byte, 2*protocol.FrozenPieceSize+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	base = testutil.RequireValue(protocol.HashFrozenBase(bytes.NewReader(file)))
	for index, store := range network.Stores {
		store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			if index < 2 {
				request.Header.Del("Range")
			}
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(file))
		}).RestrictTo(httpapi.FormatModelPath(base.Hash)))
	}
	return base, file
}

func TestReaderCopiesAFrozenBaseFromMirrorsThatIgnoreRange(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		base, expected := serveFrozenBase(network)
		mirrors := []string{network.Stores[0].GetURL(), network.Stores[1].GetURL(), network.Stores[2].GetURL()}
		for mirrorCount := 1; mirrorCount <= len(mirrors); mirrorCount++ {
			var actual bytes.Buffer
			c := openSyncedClient(t, network, client.Options{Mirrors: mirrors[:mirrorCount]})
			err := c.SelectTask(protocol.DefaultTask).CopyFrozenBase(t.Context(), base, 1, &actual)
			if err != nil || !bytes.Equal(actual.Bytes(), expected) {
				t.Errorf("%d mirrors give %d bytes and the error %v", mirrorCount, actual.Len(), err)
			}
		}
	})
}

func TestUnitLeavesAMirrorThatIgnoresRangeWithoutReadingAPiece(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		base, file := serveFrozenBase(network)
		options := client.Options{UnitKey: network.UnitKeys[0], Mirrors: []string{network.Stores[0].GetURL()}}
		unit := openSyncedClient(t, network, options).SelectTask(protocol.DefaultTask)
		_, err := unit.GetFrozenPiece(t.Context(), base, 1, 2, &client.PartialDownload{})
		if size := unit.GetTraffic().ReceivedBytes; !errors.Is(err, client.ErrUnavailable) ||
			errors.Is(err, client.ErrVerification) || size > protocol.FrozenPieceSize/4 {
			t.Errorf("mirror costs %d bytes and gives the error %v, expected an outage", size, err)
		}
		piece := testutil.RequireValue(unit.GetFrozenPiece(t.Context(), base, 1, 2, &client.PartialDownload{}))
		testutil.RequireEqual(t, "piece from the depots", piece, file[2*protocol.FrozenPieceSize:])
	})
}
