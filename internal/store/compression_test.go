package store_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/store/replication"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newMaskedUpdate returns an update whose bytes have only the bits of mask.
func (c *testCluster) newMaskedUpdate(mask byte) *testUpdate {
	masked := c.newUpdate(0, 0)
	for index := range masked.blob {
		masked.blob[index] &= mask
	}
	masked.envelope.Envelope.Blob = protocol.HashBytes(masked.blob)
	masked.envelope = protocol.SignEnvelope(c.Ledger.Network.ID, masked.unitKey, masked.envelope.Envelope)
	return masked
}

func TestOfferEncodingFollowsContent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mask             byte
		expectedEncoding string
	}{
		"compressible":   {0x3f, replication.EncodingHuffman},
		"incompressible": {0xff, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, teststores.Options{})
			for _, node := range c.Nodes {
				node.ForcesCompression = true
				node.WrapHandler = offerHandler(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
					if encoding := request.Header.Get("Content-Encoding"); encoding != test.expectedEncoding {
						writer.WriteHeader(http.StatusUnsupportedMediaType) // Only the expected encoding can commit.
						return
					}
					next.ServeHTTP(writer, request)
				}).wrapHandler
			}
			submitted := c.startDepots(testchain.FirstQuorum).newMaskedUpdate(test.mask)
			c.uploadUpdate(c.getNode(0), submitted)
			c.requireReplicas(submitted, c.commitUpdate(submitted))
		})
	}
}

func TestHolderRefusesInvalidCompressedOffers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
	submitted, sendOffer := c.newMaskedUpdate(0x3f), c.newOfferSender(c.getNode(1))
	encodeBlob := func(blob []byte) []byte {
		return testutil.RequireValue(replication.EncodeBlob(io.NewSectionReader(bytes.NewReader(blob), 0, int64(len(blob)))))
	}
	valid := encodeBlob(submitted.blob)
	for _, test := range []struct {
		encoding     string
		body         []byte
		expectedCode protocol.ErrorCode
	}{
		{"gzip", valid, protocol.CodeMalformed},
		{replication.EncodingHuffman, submitted.blob, protocol.CodeSizeMismatch},
		{replication.EncodingHuffman, valid[:len(valid)-1], protocol.CodeTruncated},
		{replication.EncodingHuffman, slices.Concat(valid, []byte{0}), protocol.CodeTruncated},
		{replication.EncodingHuffman, encodeBlob(make([]byte, 100*len(submitted.blob))), protocol.CodeTruncated},
		{replication.EncodingHuffman, encodeBlob(c.newMaskedUpdate(0x1f).blob), protocol.CodeHashMismatch},
		{replication.EncodingHuffman, valid, ""},
	} {
		offer := buildOffer(&submitted.envelope, test.body)
		offer.Header.Set("Content-Encoding", test.encoding)
		testchain.RequireCode(t, sendOffer(offer), test.expectedCode)
	}
	c.requireReplicas(submitted, 1<<1)
}
