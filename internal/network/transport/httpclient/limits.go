package httpclient

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Limits of a client.
const (
	// defaultMaxConnectionsPerHost bounds a pool. Sixteen transfers fill 1,000 Mbit/s.
	defaultMaxConnectionsPerHost = 32
	// clientIdleTimeout is below that of httpserver, so that a client does not reuse a
	// connection that the server is closing.
	clientIdleTimeout = 90 * time.Second
	// maxReportSizePerSegment allows a report of about 180 bytes, with TLS, for each proof of each depot.
	maxReportSizePerSegment = 256 * protocol.MaxDepotCount
	// maxErrorCodeSize limits the code of a remote error.
	maxErrorCodeSize = 64
)

// maxRedirectCount limits the redirects of one request to a mirror.
const maxRedirectCount = 10
