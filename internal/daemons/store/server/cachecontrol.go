package server

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// selectLedgerCacheControl returns the lifetime of a response that is immutable within one network, but whose path
// has no content hash. A cache can outlive a network, so only a URL that names the network is immutable.
func selectLedgerCacheControl(request *http.Request, source *localledger.Ledger) string {
	if request.URL.Query().Get(httpapi.QueryNetwork) == httpapi.FormatNetworkTag(source.GetNetwork().ID) {
		return httpserver.CacheImmutable
	}
	return httpserver.CacheOneSecond
}
