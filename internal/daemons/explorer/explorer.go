// Package explorer serves the web pages of the public ledger explorer.
//
// The pages are the embedded files of the directory assets: ES modules without a build step
// or outside resources. They read the ledger only through the public paths under
// httpapi.PathExplorerPrefix, and use relative URLs, so a proxy may serve them under a prefix.
// The URL fragment selects the page; assets/main.js lists the routes.
package explorer

import (
	"bytes"
	"embed"
	"io/fs"
	"net/http"
	"path"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the store's own files. With Trusted Types and no policy,
// the browser refuses every API that parses a string as markup, so a stop name stays text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes is independent of the host's MIME tables. A browser refuses a module of another type.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handlers serves the explorer at "/" and its files under "/assets/".
type Handlers struct{}

// RegisterRoutes adds the paths of the explorer to mux.
func (Handlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET /{$}", flow.ClassBackground, func(writer http.ResponseWriter, request *http.Request) error {
		return serveAsset(writer, request, "index.html")
	})
	mux.Handle("GET /assets/{name...}", flow.ClassBackground, func(writer http.ResponseWriter, request *http.Request) error {
		return serveAsset(writer, request, request.PathValue("name"))
	})
}

// serveAsset makes the browser revalidate each file, so an upgrade never mixes two versions.
func serveAsset(writer http.ResponseWriter, request *http.Request, name string) error {
	data, err := fs.ReadFile(assets, "assets/"+name)
	if (err != nil || request.URL.Path == "/assets/index.html") && RedirectBrowser(writer, request) {
		return nil
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeNotFound, "explorer has no file %.128q", name)
	}
	header := writer.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", `"`+protocol.HashBytes(data).String()+`"`)
	httpserver.ServeContent(writer, request, name, bytes.NewReader(data))
	return nil
}
