package replication

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"
	"weak"
)

// isLinkBottleneck reports whether sending to address takes long enough to be worth the CPU
// time of compression, for a store that sends sentSize decoded bytes per blobInterval. An
// unmeasured link, with a blobInterval of zero, counts as slow.
func isLinkBottleneck(address string, sentSize int, blobInterval time.Duration) bool {
	if host, _, _ := net.SplitHostPort(address); host == "localhost" || net.ParseIP(host).IsLoopback() {
		return false
	}
	return blobInterval == 0 || float64(sentSize) < maxCompressedBytesPerSecond*blobInterval.Seconds()
}

// compressOffer returns the compressed form of blob, or nil if offered is sent uncompressed.
func (r *Replicator) compressOffer(offered *transfer, blob *io.SectionReader) *bytes.Reader {
	round := offered.job.round
	if round.BlobSize < minCompressedBlobSize || round.BlobSize > maxCompressedBlobSize {
		return nil
	}
	if !r.options.ForcesCompression && !isLinkBottleneck(offered.link.peer.Address, (round.Quorum-1)*round.BlobSize, r.GetLoad().BlobInterval) {
		return nil
	}
	return offered.job.compressed.getContent(blob)
}

// compressedBlob shares one encoding of a blob among its transfers. It is safe for
// concurrent use.
type compressedBlob struct {
	mutex            sync.Mutex
	isIncompressible bool
	// content is kept alive only by running transfers, so the transfer limit bounds its
	// memory however many jobs wait. A transfer after a garbage collection may encode again.
	content weak.Pointer[bytes.Reader]
}

// getContent returns blob in EncodingHuffman, for use with ReadAt only, or nil if blob is
// incompressible. It also returns nil after a read error, which the transfer then reports.
func (c *compressedBlob) getContent(blob *io.SectionReader) *bytes.Reader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if content := c.content.Value(); content != nil || c.isIncompressible {
		return content
	}
	if IsCompressible(blob) {
		// The sample may be unrepresentative, and holders refuse an encoding that is not shorter.
		if encoded, err := EncodeBlob(blob); err == nil && int64(len(encoded)) < blob.Size() {
			content := bytes.NewReader(encoded)
			c.content = weak.Make(content)
			return content
		}
	}
	c.isIncompressible = true
	return nil
}
