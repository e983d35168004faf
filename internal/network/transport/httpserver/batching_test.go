package httpserver_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type writeCountingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c writeCountingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// stopAndWaitSource sends each frame only after the receiver has the previous one.
type stopAndWaitSource struct {
	content   []byte
	chain     protocol.SegmentChain
	nextIndex int
	received  chan struct{}
}

func (s *stopAndWaitSource) RecordProgress(*httpapi.UploadProgress) error { return nil }

func (s *stopAndWaitSource) WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (int, []byte, error) {
	if s.nextIndex > 0 && notify.WaitForChannel(ctx, s.received) != nil {
		return 0, nil, io.ErrNoProgress
	} else if s.nextIndex == s.chain.CountVerified() {
		return 0, nil, io.EOF
	}
	s.nextIndex++
	frame, err := s.chain.BuildFrame(buffer, bytes.NewReader(s.content), s.nextIndex-1)
	return s.nextIndex - 1, frame, err
}

func TestEachSegmentTakesOneWriteAndDoesNotWaitForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 5
		source := &stopAndWaitSource{content: make([]byte, segmentCount*protocol.SegmentSize-7), received: make(chan struct{}, 1)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(source.content)
		source.chain = testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(source.content), len(source.content)))
		target, _ := startServer(t, httpserver.Options{}, func(_ http.ResponseWriter, request *http.Request) error {
			chain := protocol.NewSegmentChain(source.chain.GetHash(), len(source.content))
			return httpserver.ReadSegments(request.Body, len(source.content), func(_ int, frame []byte) error {
				_, _, err := chain.AddFrame(frame)
				source.received <- struct{}{}
				return err
			})
		})
		var writeCount atomic.Int64
		client := httpclient.New(transport.Stack{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := memory.OpenConnection(ctx, network, address)
			return writeCountingConnection{Conn: connection, writeCount: &writeCount}, err
		}}, httpclient.Options{})
		defer client.Close()
		testutil.RequireValue(client.Fetch(t.Context(), target, httpclient.NewSegmentRequest(t.Context(), "/", nil, len(source.content), source), 0))
		// The handshake takes two writes, and the header and the end of the body one each.
		if actual := writeCount.Load(); actual != segmentCount+4 {
			t.Errorf("upload took %d writes, expected %d", actual, segmentCount+4)
		}
	})
}
