package transport

import (
	"net/url"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// Target identifies a server.
type Target struct {
	// URL is the prefix of every request URL, without a trailing slash.
	URL string
	// Key is the pinned key of the server. It is zero for a mirror, which is not
	// authenticated.
	Key protocol.PublicKey
	// FollowsRedirects is set for a URL that the user chose. A depot cannot redirect its clients.
	FollowsRedirects bool
}

// NewPinnedTarget returns the target of the daemon with key at the host:port address.
func NewPinnedTarget(address string, key protocol.PublicKey) Target {
	return Target{URL: "https://" + address, Key: key}
}

// ParseMirrorTarget parses the http or https URL of a store, a cache or a static copy.
func ParseMirrorTarget(text string) (Target, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" ||
		parsed.User != nil || strings.ContainsAny(text, "?#") {
		return Target{}, protocol.Errorf(protocol.CodeInvalidValue,
			"store URL is %q, expected http://host[:port][/path] or https://host[:port][/path]", text)
	}
	return Target{URL: strings.TrimRight(parsed.String(), "/"), FollowsRedirects: true}, nil
}

func (t Target) String() string { return t.URL }
