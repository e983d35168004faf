package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrUnsupportedVersion means that the network runs a protocol version that needs a later release.
// A client cannot verify such a head, so it trusts three depots, or all mirrors if there are fewer.
var ErrUnsupportedVersion = errors.New("unsupported protocol version")

// checkVersionClaims fails if quorum sources among failures served the head of a newer version.
func checkVersionClaims(failures []error, quorum int) error {
	claims := map[source]uint64{}
	for _, failure := range failures {
		if version := protocol.GetNewerVersion(failure); version > 0 {
			failed, _ := errors.AsType[*SourceError](failure)
			claims[source{target: transport.Target{URL: failed.URL}, depotIndex: failed.DepotIndex}.getGroup()] = version
		}
	}
	if len(claims) < quorum {
		return nil
	}
	version := slices.Sorted(maps.Values(claims))[len(claims)-quorum]
	return fmt.Errorf("%w: the network runs version %d; install fedledger %s or later", ErrUnsupportedVersion, version, protocol.FormatRelease(version))
}
