package server

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/transparency-dev/tessera/api"
	"github.com/transparency-dev/tessera/client"
	"github.com/transparency-dev/tessera/fsck"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func hashEntryBundle(data []byte) (hashes [][]byte, err error) {
	var bundle api.EntryBundle
	err = bundle.UnmarshalText(data)
	for _, entry := range bundle.Entries {
		hash := tlog.RecordHash(entry)
		hashes = append(hashes, hash[:])
	}
	return hashes, err
}

// runFsck checks the served log with Tessera, after flipping a bit of the resource at corruptPath.
func (f *ledgerFixture) runFsck(t *testing.T, corruptPath string) error {
	stopServer := f.StartServer(plainAddress, httpserver.Options{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != corruptPath {
			f.mux.ServeHTTP(writer, request)
			return
		}
		body := f.sendRequest(http.MethodGet, corruptPath, nil).Body.Bytes()
		body[len(body)-1] ^= 1
		httpserver.WriteBody(writer, "application/octet-stream", httpserver.CacheNever, body)
	})})
	defer stopServer()
	fetcher, err := client.NewHTTPFetcher(&url.URL{Scheme: "http", Host: plainAddress}, &http.Client{Transport: &http.Transport{DialContext: f.Stack.Dial}})
	testutil.RequireNoError(t, err)
	networkID := f.Ledger.Network.ID
	validatorKey := f.ValidatorKeys[2].GetPublicKey()
	verifier, err := note.NewVerifier(testutil.RequireValue(note.NewEd25519VerifierKey(protocol.FormatLogOrigin(networkID), validatorKey[:])))
	testutil.RequireNoError(t, err)
	return fsck.New(protocol.FormatLogOrigin(networkID), verifier, fetcher, hashEntryBundle, fsck.Opts{N: 8}).Check(t.Context())
}

func TestTesseraVerifiesTheServedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		for len(f.Blocks) < 2*256+5 {
			f.AppendNext()
		}
		f.PublishTo(f.ledger)
		testutil.RequireNoError(t, f.runFsck(t, ""))
		for _, path := range []string{"/checkpoint", "/tile/entries/001", "/tile/0/000", "/tile/0/002.p/5", "/tile/1/000.p/2"} {
			if f.runFsck(t, path) == nil {
				t.Errorf("corrupt %s passed the check", path)
			}
		}
	})
}
