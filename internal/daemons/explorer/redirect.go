package explorer

import (
	"net/http"
	"strings"

	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// RedirectBrowser sends a browser that has opened a path without a route, such as /rounds/3, to that
// path within the explorer. It reports whether request came from a browser.
func RedirectBrowser(writer http.ResponseWriter, request *http.Request) bool {
	if request.Method != http.MethodGet || !strings.Contains(request.Header.Get("Accept"), "text/html") {
		return false
	}
	// A relative location keeps the path prefix of a proxy, and cannot name another host.
	path := request.URL.EscapedPath()
	location := "./" + strings.Repeat("../", max(1, strings.Count(path, "/"))-1)
	if !strings.HasSuffix(path, "/index.html") { // The browser then keeps its fragment.
		location += "#" + request.URL.RequestURI()
	}
	writer.Header().Set("Location", location)
	writer.Header().Set("Cache-Control", httpserver.CacheNever)
	writer.WriteHeader(http.StatusFound)
	return true
}
