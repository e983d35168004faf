package protocol

// DomainDownload is the domain of a DownloadAuthorization.
const DomainDownload Domain = "download"

// DownloadAuthorization shows one depot that a download is that of a sampled unit. It affects only
// the order in which the depot serves its clients.
type DownloadAuthorization struct {
	_         struct{} `cbor:",toarray"`
	Round     uint64
	Unit      PublicKey
	Signature Signature
}

// AuthorizeDownload authorizes the downloads of round from the depot with storeKey.
func AuthorizeDownload(networkID Hash, unitKey *PrivateKey, round uint64, storeKey PublicKey) *DownloadAuthorization {
	authorization := &DownloadAuthorization{Round: round, Unit: unitKey.GetPublicKey()}
	authorization.Signature = unitKey.Sign(authorization.buildSignedMessage(networkID, storeKey))
	return authorization
}

func (a *DownloadAuthorization) buildSignedMessage(networkID Hash, storeKey PublicKey) []byte {
	return BuildSignedMessage(DomainDownload, networkID, []any{a.Round, storeKey})
}

// IsValid reports whether Unit signed a for storeKey.
func (a *DownloadAuthorization) IsValid(networkID Hash, storeKey PublicKey) bool {
	return a.Unit.Verify(a.buildSignedMessage(networkID, storeKey), a.Signature)
}
