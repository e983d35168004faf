package server

import (
	"cmp"
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// parameterParser parses the path wildcards and the query of a request. A malformed value gives zero.
type parameterParser struct {
	request *http.Request
	// err describes the first malformed value.
	err error
}

func (p *parameterParser) parsePathUint(name string) uint64 {
	value, err := httpserver.ParsePathUint(p.request, name)
	p.err = cmp.Or(p.err, err)
	return value
}

func (p *parameterParser) parsePathKey(name string) protocol.PublicKey {
	key, err := httpserver.ParsePathKey(p.request, name)
	p.err = cmp.Or(p.err, err)
	return key
}

func (p *parameterParser) parseQueryUint(name string, defaultValue uint64) uint64 {
	value, err := httpserver.ParseQueryUint(p.request, name, defaultValue)
	p.err = cmp.Or(p.err, err)
	return value
}

func (p *parameterParser) getQueryText(name string) string { return p.request.URL.Query().Get(name) }
