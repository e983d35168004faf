package transport_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// parkingServer parks each request with the query "park" until a value arrives on release. A response
// holds the final query and whether the client is a peer.
type parkingServer struct {
	target                    transport.Target
	stop                      func()
	parked, release, canceled chan struct{}
}

func startParkingServer(t *testing.T, maxConnections int) *parkingServer {
	s := &parkingServer{parked: make(chan struct{}, 100), release: make(chan struct{}, 100), canceled: make(chan struct{}, 100)}
	wait := func(ctx context.Context) {
		s.parked <- struct{}{}
		select {
		case <-s.release:
		case <-ctx.Done():
			s.canceled <- struct{}{}
		}
	}
	options := transport.ServerOptions{Key: serverKey, IsPeerKey: isPeerKey, MaxConnections: maxConnections}
	s.target, s.stop = startServer(t, options, func(writer http.ResponseWriter, request *http.Request) error {
		if request.URL.RawQuery == "park" && transport.ParkRequest(writer, request, "resumed", wait) {
			return nil
		}
		if request.URL.Path == "/panic" {
			panic(http.ErrAbortHandler)
		}
		_, isPeer := transport.GetPeerKey(request)
		transport.WriteBody(writer, "text/plain", transport.CacheNever, fmt.Appendf(nil, "%s %t", request.URL.RawQuery, isPeer))
		return nil
	})
	return s
}

type rawClient struct {
	t *testing.T
	net.Conn
	reader *bufio.Reader
}

func (s *parkingServer) connectClient(t *testing.T) *rawClient {
	connection := connectWithoutPin(t, s.target, "")
	return &rawClient{t: t, Conn: connection, reader: bufio.NewReader(connection)}
}

func (c *rawClient) sendRequests(paths ...string) {
	var requests []byte
	for _, path := range paths {
		requests = fmt.Appendf(requests, "GET %s HTTP/1.1\r\nHost: store\r\n\r\n", path)
	}
	_, err := c.Write(requests)
	testutil.RequireNoError(c.t, err)
}

func (c *rawClient) requireResponse(expectedBody string, isLast bool) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	testutil.RequireNoError(c.t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expectedBody || response.Close != isLast {
		c.t.Fatalf("response is %q with error %v and Close %t, expected %q and %t", body, err, response.Close, expectedBody, isLast)
	}
}

func (c *rawClient) requireEnd() {
	c.t.Helper()
	if _, err := c.reader.ReadByte(); !errors.Is(err, io.EOF) {
		c.t.Fatalf("read returned %v, expected the end of the connection", err)
	}
}

func TestParkedConnectionServesFurtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startParkingServer(t, 0)
		client := server.connectClient(t)
		for range 10 {
			client.sendRequests("/?park")
			<-server.parked
			server.release <- struct{}{}
			client.requireResponse("resumed false", false)
		}
		client.sendRequests("/?park", "/?park", "/?pipelined")
		for _, expected := range []string{"resumed false", "resumed false", "pipelined false"} {
			client.requireResponse(expected, false)
		}
	})
}

func TestParkedConnectionKeepsItsPeerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := startParkingServer(t, 0), newClient(t, peerKey)
		close(server.release)
		requireText(t, client, server.target, transport.Request{Path: "/?park"}, "resumed true")
		requireText(t, client, server.target, transport.Request{Path: "/?next"}, "next true")
	})
}

func TestParkedConnectionEndsAfterARequestBodyOrAPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startParkingServer(t, 0)
		close(server.release)
		for range 10 { // More than the slots of one address.
			client := server.connectClient(t)
			client.sendRequests("/panic?park")
			client.requireEnd()
		}
		client := server.connectClient(t)
		_, err := io.WriteString(client, "GET /?park HTTP/1.1\r\nHost: store\r\nContent-Length: 4\r\n\r\nbody")
		testutil.RequireNoError(t, err)
		client.requireResponse("park false", false)
		client.sendRequests("/?park")
		client.requireResponse("resumed false", true)
		client.requireEnd()
	})
}

func TestParkedWaitEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startParkingServer(t, 1)
		for _, endConnection := range []func(*rawClient){
			func(client *rawClient) { _ = client.Close() },
			func(client *rawClient) { server.connectClient(t); client.requireEnd() },
			func(client *rawClient) { server.stop(); client.requireEnd() },
		} {
			client := server.connectClient(t)
			client.sendRequests("/?park")
			<-server.parked
			endConnection(client)
			<-server.canceled
		}
	})
}
