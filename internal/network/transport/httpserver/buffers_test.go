package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestBufferTableEvictsUnsharedBuffersOfTheLargestAddressBucket(t *testing.T) {
	var table bufferTable
	var honestBucket, floodBucket addressBucket
	addHolder := func(identity *byte, bucket *addressBucket) (*serverConnection, *trackedBuffer, []*serverConnection) {
		holder := &serverConnection{bucket: bucket}
		buffer, victims := table.addHolder(holder, &trackedBuffer{identity: identity, size: maxTrackedBytes / 4})
		return holder, buffer, victims
	}
	addHolder(nil, &honestBucket)
	sharedIdentity := new(byte)
	for range 10 {
		if _, _, victims := addHolder(sharedIdentity, &floodBucket); len(victims) > 0 {
			t.Fatalf("a shared buffer evicted %d connections, expected 0", len(victims))
		}
	}
	oldest, oldestBuffer, _ := addHolder(nil, &floodBucket)
	addHolder(nil, &floodBucket)
	newest, newestBuffer, victims := addHolder(nil, &floodBucket)
	if !slices.Equal(victims, []*serverConnection{oldest}) {
		t.Fatalf("victims are %v, expected only the oldest unshared connection %p of the flood", victims, oldest)
	}
	table.removeHolder(oldest, oldestBuffer)
	table.removeHolder(newest, newestBuffer)
	if expected := maxTrackedBytes / 4 * 3; table.size != expected {
		t.Fatalf("table counts %d bytes, expected %d", table.size, expected)
	}
}

func TestFloodLosesOnlyItsOwnConnectionsToASharedBuffer(t *testing.T) {
	var table bufferTable
	var floodBucket, unitBucket addressBucket
	unit := &serverConnection{bucket: &unitBucket}
	for index := range 20 {
		identity := new(byte)
		_, victims := table.addHolder(&serverConnection{bucket: &floodBucket}, &trackedBuffer{identity: identity, size: maxTrackedBytes / 4})
		if index == 0 {
			table.addHolder(unit, &trackedBuffer{identity: identity, size: maxTrackedBytes / 4})
		} else {
			for range 5 { // The buffer of the unit is the least shared.
				table.addHolder(&serverConnection{bucket: &floodBucket}, &trackedBuffer{identity: identity, size: maxTrackedBytes / 4})
			}
		}
		if slices.Contains(victims, unit) || table.size > maxTrackedBytes {
			t.Fatalf("buffer %d evicted the unit, or the table counts %d bytes", index, table.size)
		}
	}
}

func TestBodiesThatNoHandlerReadsTimeOut(t *testing.T) {
	for _, header := range []string{"OPTIONS * HTTP/1.1\r\n", "POST / HTTP/1.1\r\nExpect: x\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			connection := startLimitedServer(t).openConnection()
			testutil.RequireValue(io.WriteString(connection, header+"Host: store\r\nContent-Length: 10\r\n\r\n"))
			testutil.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(requestHeaderTimeout+transport.DefaultStallTimeout+time.Second)))
			if _, err := io.ReadAll(connection); err != nil {
				t.Errorf("the server has not closed the connection of %q: %v", header, err)
			}
		})
	}
}

func TestOtherBodiesDoNotEvictASignedOne(t *testing.T) {
	table := newConnectionTable(1000)
	readBody := func(bucketIndex, size int, track func(*http.Request) (io.Reader, func())) *serverConnection {
		_, socket := net.Pipe()
		connection := newServerConnection(socket, table)
		connection.bucket = &table.buckets[bucketIndex]
		ctx := context.WithValue(t.Context(), requestContextKey{}, requestState{connection: connection})
		body, _ := track(httptest.NewRequestWithContext(ctx, http.MethodPut, "/", bytes.NewReader(make([]byte, size))))
		testutil.RequireValue(io.Copy(io.Discard, body))
		return connection
	}
	for index := range 200 { // These have repeated the signature, each from its own address.
		readBody(2+index, 1<<20, TrackSignedBody)
	}
	operator := readBody(0, 8<<20, TrackSignedBody)
	for index := range 200 {
		readBody(2+index, 1<<20, TrackRequestBody)
		readBody(1, 1<<20, TrackSignedBody)
	}
	if err := operator.lifetime.Err(); err != nil || table.signedBodies.size > maxTrackedBytes {
		t.Errorf("connection of the operator has error %v, and signed bodies count %d bytes", err, table.signedBodies.size)
	}
}
