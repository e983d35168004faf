package notice

const (
	// MaxDatagramSize limits every request and response. With the headers of IPv6 and UDP it fits a packet of
	// 1,448 bytes, and with those of IPv4 the 1,428 bytes of many cellular networks.
	MaxDatagramSize = 1400
	// AttestationDatagramSize holds any attestation of a batch of at most MaxBatchSize nonces.
	AttestationDatagramSize = 320
	// invitationDatagramSize covers two invitations, and the headers of IPv6 and UDP for the second.
	invitationDatagramSize = 120
	// MaxHandshakeTokens covers a long poll, an upload after the training, and two interruptions.
	MaxHandshakeTokens = 4
	// MaxBatchSize limits the nonces under one signature. The signature then costs less than a tenth of the
	// system calls of its batch.
	MaxBatchSize = 16
	// MaxAttesterCount limits the depots that one comparison asks, so that their sizes fit a request. It is
	// 2f + 1 for protocol.MaxDepotCount, so f + 1 of them are honest.
	MaxAttesterCount = 11
	// MaxKnownSizes is one size for the client's own checkpoint, one for each depot, and one for an anonymous head.
	MaxKnownSizes = MaxAttesterCount + 2
	// MaxNoticeSize limits a notice, both compressed and not.
	MaxNoticeSize = 15 << 10
	// maxProofLength is the depth of a log of protocol.MaxLogSize.
	maxProofLength = 48
	// compressionLevel takes half the time of level 9 for 6 bytes more. Lower ones miss repeated hashes.
	compressionLevel = 6
	// maxPartOverhead is the most that the encoding of a Part adds to its Data.
	maxPartOverhead = 1 + 17 + 9 + 3 + 3 + 3
)
