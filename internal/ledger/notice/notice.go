package notice

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// Notice is a head with everything that a unit needs to adopt it. Nothing in it is verified.
type Notice struct {
	_    struct{} `cbor:",toarray"`
	Head protocol.Head
	// Summaries holds the last summary of Head, if it has one.
	Summaries []protocol.Summary
	// Prefixes has an element for each of Query.KnownSizes from 1 to below the size of Head.
	Prefixes protocol.List[Prefix]
}

// Prefix is a log that a head extends. It names its root, so a client can tell a wrong proof from another history.
type Prefix struct {
	_     struct{} `cbor:",toarray"`
	Log   protocol.Checkpoint
	Proof []protocol.Hash
}

// ProvePrefixes returns the Notice.Prefixes of the log of headSize.
func ProvePrefixes(knownSizes []uint64, headSize uint64, reader checkpoint.HashReader) (prefixes []Prefix, err error) {
	for _, size := range knownSizes {
		if size == 0 || size >= headSize {
			continue
		}
		prefix := Prefix{Log: protocol.Checkpoint{Size: size}}
		if prefix.Log.Root, err = checkpoint.ComputeRoot(size, reader); err != nil {
			return nil, err
		}
		if prefix.Proof, err = checkpoint.ProveConsistency(size, headSize, reader); err != nil {
			return nil, err
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// Dictionary is the preset DEFLATE dictionary of a notice. Many hashes of a head are already in the head of the
// round before. A nil Dictionary compresses against nothing, and any other one decompresses that too.
type Dictionary []byte

// NewDictionary returns the dictionary of a client whose head ends with last.
func NewDictionary(last *protocol.HeaderProof) Dictionary {
	return protocol.Encode([]any{computeRoot(last), last})
}

// ComputeDigest returns Query.BaseDigest. A store whose dictionary has another digest uses none, so a client with
// another history still receives a head that proves the conflict.
func (d Dictionary) ComputeDigest() [8]byte {
	hash := protocol.HashBytes(d)
	return [8]byte(hash[:])
}

// computeRoot returns the root of the log that ends with last. All siblings of a last leaf are on its left.
func computeRoot(last *protocol.HeaderProof) protocol.Hash {
	return checkpoint.Frontier(last.Proof).ComputeRoot(last.Header.ComputeHash())
}

// The pools save the 1 MB of a compressor and the 40 KB of a decompressor.
var (
	compressors = sync.Pool{New: func() any {
		compressor, _ := flate.NewWriter(nil, compressionLevel) // It fails only for an unknown level.
		return compressor
	}}
	decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Compress returns n without the hashes that Decompress computes, compressed against dictionary.
func (n Notice) Compress(dictionary Dictionary) []byte {
	last := &n.Head.Last
	if n.hasMarkers() {
		n.Prefixes = slices.Clone(n.Prefixes)
		n.markPrefixProof(true)
		n.markHeaderProof(true)
	}
	n.Head.Checkpoint.Checkpoint.Root, last.Header.State = protocol.Hash{}, protocol.Hash{}
	if len(n.Summaries) > 0 {
		last.State.LastSummary = protocol.Hash{}
	}
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.ResetDict(&compressed, dictionary)
	_, _ = compressor.Write(protocol.Encode(&n)) // A bytes.Buffer returns no error.
	_ = compressor.Close()
	return compressed.Bytes()
}

// Decompress is the inverse of Notice.Compress. The validators' signatures cover the computed hashes, so a head
// that verifies has the genuine state and last summary.
func Decompress(compressed []byte, dictionary Dictionary) (*Notice, error) {
	decompressor := decompressors.Get().(io.Reader)
	defer decompressors.Put(decompressor)
	_ = decompressor.(flate.Resetter).Reset(bytes.NewReader(compressed), dictionary) // It returns no error.
	encoded, err := io.ReadAll(io.LimitReader(decompressor, MaxNoticeSize))
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, "decompress notice: %v", err)
	}
	n, err := protocol.Decode[Notice](encoded)
	if err != nil {
		return nil, err
	}
	if len(n.Summaries) > 1 || len(n.Prefixes) > MaxKnownSizes {
		return nil, protocol.Errorf(protocol.CodeMalformed, "notice has %d summaries and %d prefixes, limits 1 and %d",
			len(n.Summaries), len(n.Prefixes), MaxKnownSizes)
	}
	last := &n.Head.Last
	if len(n.Summaries) > 0 {
		last.State.LastSummary = protocol.HashValue(&n.Summaries[0])
	}
	last.Header.State = protocol.HashValue(&last.State)
	if n.hasMarkers() {
		n.markHeaderProof(false)
		n.markPrefixProof(false)
	}
	n.Head.Checkpoint.Checkpoint.Root = computeRoot(last)
	return n, nil
}
