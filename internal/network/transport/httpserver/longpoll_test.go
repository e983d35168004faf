package httpserver_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// pollServer holds each request with the query "wait" until a value arrives on release. A response holds the query.
type pollServer struct {
	target                     transport.Target
	stop                       func()
	waiting, untrack, canceled chan struct{}
}

func startPollServer(t *testing.T, maxConnections int) *pollServer {
	s := &pollServer{waiting: make(chan struct{}, 100), untrack: make(chan struct{}, 100), canceled: make(chan struct{}, 100)}
	options := httpserver.Options{Key: serverKey, MaxConnections: maxConnections}
	s.target, s.stop = startServer(t, options, func(writer http.ResponseWriter, request *http.Request) error {
		if request.URL.RawQuery == "wait" {
			_ = httpserver.RunLongPoll(request, func() {
				s.waiting <- struct{}{}
				select {
				case <-s.untrack:
				case <-request.Context().Done():
					s.canceled <- struct{}{}
					panic(http.ErrAbortHandler)
				}
			})
		}
		httpserver.WriteBody(writer, "text/plain", httpserver.CacheNever, []byte(request.URL.RawQuery))
		return nil
	})
	return s
}

type rawClient struct {
	t *testing.T
	net.Conn
	reader *bufio.Reader
}

func (s *pollServer) connectClient(t *testing.T) *rawClient {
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

func TestConnectionOfALongPollServesFurtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPollServer(t, 0)
		client := server.connectClient(t)
		for range 10 {
			client.sendRequests("/?wait")
			<-server.waiting
			server.untrack <- struct{}{}
			client.requireResponse("wait", false)
		}
		client.sendRequests("/?wait", "/?wait", "/?pipelined")
		close(server.untrack)
		for _, expected := range []string{"wait", "wait", "pipelined"} {
			client.requireResponse(expected, false)
		}
	})
}

func TestLongPollEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPollServer(t, 1)
		evict := func(client *rawClient) { server.connectClient(t); client.requireEnd() }
		for _, endConnection := range []func(*rawClient){
			func(client *rawClient) { _ = client.Close() },
			evict,
			func(client *rawClient) { client.sendRequests("/?pipelined"); synctest.Wait(); evict(client) },
			func(client *rawClient) { server.stop(); client.requireEnd() },
		} {
			client := server.connectClient(t)
			client.sendRequests("/?wait")
			<-server.waiting
			endConnection(client)
			<-server.canceled
		}
	})
}
