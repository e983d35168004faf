package notices

import "time"

const (
	// maxCachedNotices and maxCachedDictionaries hold about 2 KB each. Units that check in during a round have a few
	// dozen different heads, and returning ones a few dozen for each round in which they left.
	maxCachedNotices      = 2048
	maxCachedDictionaries = 2048
	// maxQueuedRequests limits the requests that wait for a signature, and those that wait for the database. It is
	// a quarter of a second of the slower kind, well below the time after which a unit asks another depot.
	maxQueuedRequests = 1024
	// datagramsPerAdmission is the number of datagrams that are read for each call of Options.Admit.
	datagramsPerAdmission = 128
	// InvitationsPerAdmission gives 6,400 invitations a second. Most reach units that another depot has served.
	InvitationsPerAdmission = 4
	// maxEarlyInvitationDelay limits the early connections to those that the store serves that soon after the opening.
	maxEarlyInvitationDelay = time.Second
	// Each unit in front adds resendSpacing to the delay of a repeated request, up to maxResendSpacing. A whole sample
	// would otherwise repeat its requests three times during a slow publication.
	resendSpacing, maxResendSpacing = 2 * time.Millisecond, 3 * time.Second
	// After maxRenewals in a round, a unit keeps its invitation, so compromised units cannot keep the queue busy.
	maxRenewals = 8
	// keyExchangesPerAdmission cost about four TLS handshakes. With a quarter of them, a saturated store never
	// completed a sample of 5,000. maxCachedSecrets take about 200 bytes each.
	keyExchangesPerAdmission = 32
	maxCachedSecrets         = 32768
	// coalescingDelay is the time for which a busy socket collects datagrams; see journal/notices.md. At 10,000 a
	// second they fit the default buffer of the kernel. A read that took over maxQueuedReadDuration found none queued.
	coalescingDelay       = 10 * time.Millisecond
	maxQueuedReadDuration = 100 * time.Microsecond
	// reopenInterval separates the attempts to open the UDP port.
	reopenInterval = 10 * time.Second
)
