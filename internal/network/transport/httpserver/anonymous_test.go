package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// limitedServer serves clients that all have one address. The path /unit authenticates its request,
// /wait is an endless long poll, and /large has a body of 64 KiB. The query parameter size sets that of any other.
type limitedServer struct {
	t       *testing.T
	network memnet.Network
	address string
	table   atomic.Pointer[connectionTable]
}

func startLimitedServer(t *testing.T) *limitedServer {
	s := &limitedServer{t: t}
	listener := testutil.RequireValue(s.network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
	s.address = listener.Addr().String()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.table.Store(getRequestState(request).connection.table)
		size, _ := strconv.Atoi(request.URL.Query().Get("size"))
		body := make([]byte, size)
		switch request.URL.Path {
		case "/unit":
			ProtectConnection(request, protocol.PublicKey{1})
		case "/large":
			body = make([]byte, 64<<10)
		case "/wait":
			_ = RunLongPoll(request, func() { <-request.Context().Done() })
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		WriteBody(writer, "text/plain", CacheNever, body)
	})
	testutil.RunUntilCleanup(t, func(ctx context.Context) error {
		return Serve(ctx, transport.Stack{}, listener, Options{Handler: handler, Key: testchain.DeriveKey("server", 0), PlainPaths: []string{"/plain"}})
	})
	return s
}

func (s *limitedServer) openConnection(certificates ...tls.Certificate) *tls.Conn {
	socket := testutil.RequireValue(s.network.OpenConnection(s.t.Context(), "tcp", s.address))
	s.t.Cleanup(func() { _ = socket.Close() })
	config := transport.NewPinnedConfig()
	config.ServerName, config.InsecureSkipVerify, config.Certificates = transport.ReservedServerName, true, certificates
	return tls.Client(socket, config)
}

func sendRawRequest(connection net.Conn, path, headers string, bodySize int) error {
	_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n%s\r\n", path, bodySize, headers)
	if err == nil {
		_, err = connection.Write(make([]byte, bodySize))
	}
	if err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestHeavyClientHasABoundedRateAndDelaysNoUnitAtItsAddress(t *testing.T) {
	const connectionCount, duration = 16, 4 * time.Second
	for _, headerSize := range []int{0, 14_000} {
		synctest.Test(t, func(t *testing.T) {
			server, headers := startLimitedServer(t), "Padding: "+strings.Repeat("x", headerSize)+"\r\n"
			var requestCount atomic.Int64
			var clients sync.WaitGroup
			endTime := time.Now().Add(duration)
			for range connectionCount {
				connection := server.openConnection()
				clients.Go(func() {
					for time.Now().Before(endTime) && requestCount.Load() < 20_000 && sendRawRequest(connection, "/", headers, 0) == nil {
						requestCount.Add(1)
					}
				})
			}
			for time.Now().Before(endTime) {
				startTime := time.Now()
				testutil.RequireNoError(t, sendRawRequest(server.openConnection(), "/unit", "", 1<<20))
				testutil.RequireEqual(t, "duration of an upload", time.Since(startTime), 0)
				time.Sleep(busyDuration / 2)
			}
			clients.Wait()
			actual, expected := float64(requestCount.Load())*float64(headerSize+requestOverheadSize), duration.Seconds()*busyBytesPerSecond
			if actual < expected/2 || actual > 2*expected {
				t.Errorf("requests with %d bytes of padding cost %.0f bytes, expected about %.0f", headerSize, actual, expected)
			}
		})
	}
}

func TestHeavyReaderHasABoundedRateAndDelaysNoUnitAtItsAddress(t *testing.T) {
	const connectionCount, duration = 16, time.Second / 2
	const maxSize = responseBurstSize + responseBytesPerSecond/2
	for _, test := range []struct {
		responseSize, minSize int
		reconnects            bool
	}{{8 << 10, 0, false}, {minPacedSize, maxSize / 2, false}, {1 << 20, maxSize / 2, false}, {256 << 10, maxSize / 2, true}} {
		synctest.Test(t, func(t *testing.T) {
			server, endTime := startLimitedServer(t), time.Now().Add(duration)
			var receivedSize atomic.Int64
			var readers sync.WaitGroup
			for range connectionCount {
				readers.Go(func() {
					connection := server.openConnection()
					for receivedSize.Load() <= maxSize && sendRawRequest(connection, fmt.Sprint("/?size=", test.responseSize), "", 0) == nil && time.Now().Before(endTime) {
						if receivedSize.Add(int64(test.responseSize)); test.reconnects {
							_ = connection.Close()
							connection = server.openConnection()
						}
					}
				})
			}
			for ; time.Now().Before(endTime); time.Sleep(duration / 5) {
				unit, startTime := server.openConnection(), time.Now()
				// These are a head, a download and a receipt.
				for _, path := range []string{"/?size=8000", "/unit?size=2000000", "/?size=8000"} {
					testutil.RequireNoError(t, sendRawRequest(unit, path, "", 0))
				}
				testutil.RequireEqual(t, "duration of the requests of a unit", time.Since(startTime), 0)
			}
			readers.Wait()
			if actual := int(receivedSize.Load()); actual < test.minSize || actual > maxSize {
				t.Errorf("reader %+v received %d bytes in %s, expected %d to %d", test, actual, duration, test.minSize, maxSize)
			}
		})
	}
}

// exhaustHandshakeBurst spends the burst of the clients' address, and returns the server's table.
func (s *limitedServer) exhaustHandshakeBurst() *connectionTable {
	connection := s.openConnection()
	testutil.RequireNoError(s.t, sendRawRequest(connection, "/", "", 0))
	table := s.table.Load()
	testutil.RequireEqual(s.t, "burst", table.findBucket(connection.LocalAddr().String()).handshakeLimiter.AllowN(time.Now(), handshakeBurstCount-1), true)
	return table
}

func TestReconnectingClientHasABoundedRateAndAUnitAtItsAddressWaitsOneTurn(t *testing.T) {
	const duration, expectedCount = time.Second / 2, handshakesPerSecond / 2
	for _, connectionCount := range []int{16, 500} {
		synctest.Test(t, func(t *testing.T) {
			server, endTime := startLimitedServer(t), time.Now().Add(duration)
			server.exhaustHandshakeBurst()
			var requestCount atomic.Int64
			var clients sync.WaitGroup
			for range connectionCount {
				clients.Go(func() {
					for time.Now().Before(endTime) && requestCount.Load() <= expectedCount {
						connection := server.openConnection()
						if sendRawRequest(connection, "/", "", 0) == nil && time.Now().Before(endTime) {
							requestCount.Add(1)
						}
						_ = connection.Close()
					}
				})
			}
			for ; time.Now().Before(endTime); time.Sleep(duration / 5) {
				startTime := time.Now()
				testutil.RequireNoError(t, sendRawRequest(server.openConnection(), "/unit?size=2000000", "", 1<<20))
				if actual, limit := time.Since(startTime), time.Duration(connectionCount+2)*time.Second/handshakesPerSecond; actual > limit {
					t.Errorf("transfers of a unit beside %d connections took %s, expected at most %s", connectionCount, actual, limit)
				}
			}
			clients.Wait()
			if actual := requestCount.Load(); actual < expectedCount*9/10 || actual > expectedCount {
				t.Errorf("%d connections had %d handshakes in %s, expected 90%% to 100%% of %d", connectionCount, actual, duration, expectedCount)
			}
		})
	}
}

// The flood opens connections at twice the rate of its address, so they evict each other from the queue.
func TestUnitAuthenticatesBesideAFloodOfHandshakesAtItsAddress(t *testing.T) {
	const queueLength, unitCount, roundTrip = 200, 40, 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t)
		table := server.exhaustHandshakeBurst()
		table.mutex.Lock()
		table.maxAnonymousSize = queueLength * connectionMemorySize
		table.mutex.Unlock()
		var successCount atomic.Int64
		var clients sync.WaitGroup
		for index := range 4*queueLength + 51*unitCount {
			time.Sleep(time.Second / (2 * handshakesPerSecond))
			connection, isUnit := server.openConnection(), index >= 3*queueLength && index < 3*queueLength+51*unitCount && index%51 == 0
			clients.Go(func() {
				if connection.HandshakeContext(t.Context()) == nil && isUnit {
					time.Sleep(roundTrip)
					if sendRawRequest(connection, "/unit", "", 0) == nil {
						successCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		if actual := successCount.Load(); actual < unitCount/4 {
			t.Errorf("%d of %d connections of units were served, expected at least a quarter", actual, unitCount)
		}
	})
}

func TestFleetBehindOneAddressWaitsForNoHandshake(t *testing.T) {
	const unitCount, restartCount, ratePerSecond = 85_000, 4000, 2000
	synctest.Test(t, func(t *testing.T) {
		table, startTime := newConnectionTable(1), time.Now()
		connection := newAddressedConnection(table, 0)
		for index := range restartCount + unitCount {
			if index >= restartCount && index%ratePerSecond == 0 {
				time.Sleep(time.Second)
			}
			testutil.RequireNoError(t, connection.admitHandshake(nil))
			connection.isHandshakeAdmitted.Store(false)
		}
		testutil.RequireEqual(t, "duration", time.Since(startTime), (unitCount/ratePerSecond+1)*time.Second)
	})
}

func TestCostlyCurvesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t)
		for curve, expected := range map[tls.CurveID]bool{tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP256: true, tls.CurveP384: false, tls.CurveP521: false} {
			connection := tls.Client(server.openConnection().NetConn(), &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}})
			testutil.RequireEqual(t, "success with "+curve.String(), sendRawRequest(connection, "/", "", 0) == nil, expected)
		}
	})
}

func TestReaderOfLargeResponsesIsNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, startTime := startLimitedServer(t).openConnection(), time.Now()
		for range 100 {
			testutil.RequireNoError(t, sendRawRequest(connection, "/large", "", 0))
		}
		testutil.RequireEqual(t, "duration", time.Since(startTime), 0)
	})
}

func TestAuthenticationExemptsOnlyItsOwnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, startTime := startLimitedServer(t).openConnection(), time.Now()
		testutil.RequireNoError(t, errors.Join(sendRawRequest(connection, "/unit", "", 0), sendRawRequest(connection, "/", "", idleBytesPerSecond)))
		testutil.RequireEqual(t, "duration", time.Since(startTime).Round(time.Second), time.Second)
	})
}

func TestHeadersCountAgainstTheMemoryLimit(t *testing.T) {
	const memoryLimit, fieldCount = 2 << 20, 2000
	heavyRequest := "GET /wait HTTP/1.1\r\nHost: store\r\n" + strings.Repeat("abc:\r\n", fieldCount)
	for name, request := range map[string]string{
		"waiting": heavyRequest + "\r\n", "unfinished": heavyRequest, "pipelined": "GET / HTTP/1.1\r\nHost: store\r\n\r\n" + heavyRequest + "\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			server := startLimitedServer(t)
			unit := server.openConnection()
			testutil.RequireNoError(t, sendRawRequest(unit, "/unit", "", 0))
			table := server.table.Load()
			table.mutex.Lock()
			table.maxAnonymousSize = memoryLimit
			table.mutex.Unlock()
			for range 30 {
				testutil.RequireValue(io.WriteString(server.openConnection(), request))
				time.Sleep(100 * time.Millisecond)
			}
			// A parsed field takes about 100 bytes.
			if _, actual := table.countConnections(); actual == 0 || actual*fieldCount*100 > memoryLimit {
				t.Errorf("server holds %d %s requests with %d fields, expected 1 to %d", actual, name, fieldCount, memoryLimit/fieldCount/100)
			}
			testutil.RequireNoError(t, sendRawRequest(unit, "/unit", "", 0))
		})
	}
}

func TestCostlyClientCertificatesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t)
		ordinary := *testutil.RequireValue(transport.CreateCertificate(testchain.DeriveKey("client", 0).ToEd25519(), pkix.Name{}))
		testutil.RequireNoError(t, sendRawRequest(server.openConnection(ordinary), "/", "", 0))
		longChain := ordinary
		for range 400 {
			longChain.Certificate = append(longChain.Certificate, ordinary.Certificate[0])
		}
		for name, certificate := range map[string]tls.Certificate{"long chain": longChain, "ECDSA key": *testutil.RequireValue(generateWebCertificate())} {
			if sendRawRequest(server.openConnection(certificate), "/", "", 0) == nil {
				t.Errorf("request of a client with a %s succeeded, expected a failed handshake", name)
			}
		}
	})
}

func TestUnusedAnonymousConnectionsAreEvictedFirst(t *testing.T) {
	table := newConnectionTable(4)
	var connections []*serverConnection
	for host := byte(0); len(connections) < 4; host++ {
		if connection := newAddressedConnection(table, host); connection.bucket.anonymous.memorySize == 0 {
			table.addConnection(connection)
			connection.setState(stateServing)
			connections = append(connections, connection)
		}
	}
	connections[3].setState(stateIdle)
	connections[3].linkTime = time.Now().Add(-evictionCycleDuration)
	testutil.RequireEqual(t, "victim", table.addConnection(newAddressedConnection(table, 0)), connections[3])
}

func TestConnectionOutlastsAnOlderOneBetweenTwoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(2)
		older, idle := newAddressedConnection(table, 0), newAddressedConnection(table, 0)
		table.addConnection(older)
		time.Sleep(time.Millisecond)
		table.addConnection(idle)
		idle.setState(stateIdle)
		testutil.RequireEqual(t, "eviction of the older connection", table.addConnection(newAddressedConnection(table, 0)) == older, true)
	})
}

func TestAddressesTakeTurnsInTheHandshakeQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(1)
		table.scheduler = newSerialScheduler(time.Millisecond)
		other, floodHost := newAddressedConnection(table, 0), byte(1)
		for newAddressedConnection(table, floodHost).bucket == other.bucket {
			floodHost++
		}
		const floodLength = 1000
		var handshakes sync.WaitGroup
		startTime := time.Now()
		runHandshake := func(connection *serverConnection) {
			testutil.RequireNoError(t, connection.admitHandshake(nil))
		}
		for range floodLength {
			handshakes.Go(func() { runHandshake(newAddressedConnection(table, floodHost)) })
		}
		synctest.Wait()
		runHandshake(other)
		otherTime := time.Now()
		handshakes.Wait()
		testutil.RequireEqual(t, "duration of the other handshake", otherTime.Sub(startTime), 2*time.Millisecond)
		if actual, expected := time.Since(startTime), floodLength*time.Millisecond; actual < expected {
			t.Errorf("flood took %v, expected at least %v", actual, expected)
		}
		time.Sleep(time.Millisecond) // The last turn ends.
	})
}

func TestClientThatHasLeftGetsNoHandshake(t *testing.T) {
	listener := testutil.RequireValue(transport.Stack{}.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	client := testutil.RequireValue(transport.Stack{}.OpenConnection(t.Context(), "tcp", listener.Addr().String()))
	testutil.RequireValue(io.WriteString(client, "unread"))
	connection := newServerConnection(testutil.RequireValue(listener.Accept()), newConnectionTable(1))
	defer connection.Close()
	admit := func() error {
		defer connection.isHandshakeAdmitted.Store(false)
		return connection.admitHandshake(nil)
	}
	testutil.RequireNoError(t, errors.Join(admit(), client.Close()))
	testutil.WaitUntil(t, "the handshake is refused", func() bool { return errors.Is(admit(), admission.ErrAbandoned) })
}

func TestOnlyThePlainPathIsServedWithoutTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t)
		client := httpclient.New(transport.Stack{Dial: server.network.OpenConnection}, httpclient.Options{})
		defer client.Close()
		for path, expected := range map[string]protocol.ErrorCode{"/plain": "", "/unit": protocol.CodeForbidden} {
			_, err := client.Fetch(t.Context(), transport.Target{URL: "http://" + server.address}, httpclient.Request{Path: path}, 0)
			testutil.RequireEqual(t, "error code of "+path, protocol.GetErrorCode(err), expected)
			testutil.RequireEqual(t, "success of "+path, err == nil, expected == "")
		}
		silent, startTime := server.openConnection().NetConn(), time.Now()
		testutil.RequireValue(io.ReadAll(silent))
		testutil.RequireEqual(t, "lifetime of a silent connection", time.Since(startTime), requestHeaderTimeout)
		server.openConnection() // It must not delay the shutdown.
	})
}

func TestNewUnitsDisplaceNoRunningTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(8)
		var connections []*serverConnection
		for index := range byte(100) {
			connection := newAddressedConnection(table, index)
			table.addConnection(connection)
			connection.setState(stateServing)
			connection.authenticateRequest(connectionOwner{key: protocol.PublicKey{1, index}})
			connections = append(connections, connection)
		}
		for _, connection := range connections[:6] {
			testutil.RequireEqual(t, "protection of an early connection", connection.element != nil && !connection.isAnonymous(), true)
		}
		time.Sleep(2 * protectionLifetime)
		connections[0].setState(stateIdle)
		testutil.RequireEqual(t, "expiry of the protection", connections[0].isAnonymous(), true)
	})
}

func TestNewConnectionsWaitInsteadOfEvictingEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections, cycleCount = 10, 4
		var network memnet.Network
		listener := &limitedListener{Listener: testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0")), table: newConnectionTable(maxConnections)}
		defer listener.Close()
		defer processBudget.addTable(listener.table, defaultMaxConnections)()
		startTime := time.Now()
		for range maxConnections*(1+cycleCount) + 1 {
			testutil.RequireValue(network.OpenConnection(t.Context(), "tcp", listener.Addr().String()))
			testutil.RequireValue(listener.Accept())
		}
		testutil.RequireEqual(t, "duration", time.Since(startTime), cycleCount*evictionCycleDuration)
	})
}

func TestLongPollsYieldTheirProtectionToTransfers(t *testing.T) {
	table := newConnectionTable(8)
	for index := range byte(7) {
		connection := newAddressedConnection(table, index)
		table.addConnection(connection)
		connection.setState(stateServing)
		connection.authenticateRequest(connectionOwner{key: protocol.PublicKey{1, index}})
		testutil.RequireEqual(t, "anonymity of the newest connection", connection.isAnonymous(), false)
		connection.setState(stateWaiting)
	}
}

func TestOnlyAddressesOfPeersPassTheOtherHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnDuration, floodLength = time.Second, 100
		table := newConnectionTable(8)
		table.scheduler = newSerialScheduler(turnDuration)
		var flood sync.WaitGroup
		defer time.Sleep(turnDuration) // The last turn ends.
		defer flood.Wait()
		for range floodLength {
			flood.Go(func() { testutil.RequireNoError(t, newAddressedConnection(table, 0).admitHandshake(nil)) })
		}
		synctest.Wait()
		testutil.RequireEqual(t, "queue before the authentication", table.scheduler.CountRequests(flow.WorkHandshake), floodLength)
		peer, startTime := newAddressedConnection(table, 0), time.Now()
		table.addConnection(peer)
		peer.authenticateRequest(connectionOwner{key: protocol.PublicKey{1}, isPeer: true})
		testutil.RequireNoError(t, newAddressedConnection(table, 0).admitHandshake(nil))
		testutil.RequireEqual(t, "wait of at most two turns", time.Since(startTime) <= 2*turnDuration, true)
	})
}

func TestFullListenerSkipsConnectionsThatWaitedTooLong(t *testing.T) {
	listener := &limitedListener{Listener: testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), table: newConnectionTable(1)}
	defer listener.Close()
	openConnection := func() net.Conn {
		connection := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	openConnection()
	time.Sleep(evictionCycleDuration * 11 / 10)
	recent := openConnection()
	listener.nextAcceptTime = time.Now()
	accepted := testutil.RequireValue(listener.acceptSocket())
	defer accepted.Close()
	testutil.RequireEqual(t, "accepted address", accepted.RemoteAddr().String(), recent.LocalAddr().String())
}

func (s *limitedServer) sendPlainRequest(headerSize int) error {
	socket := testutil.RequireValue(s.network.OpenConnection(s.t.Context(), "tcp", s.address))
	return errors.Join(sendRawRequest(socket, "/plain", "Connection: close\r\nPadding: "+strings.Repeat("x", headerSize)+"\r\n", 0), socket.Close())
}

func TestReconnectingPlainClientHasABoundedRate(t *testing.T) {
	const largeCount, excessCount = 1000, plainConnectionsPerSecond / 5
	for _, test := range []struct {
		requestCount, headerSize int
		minDuration              time.Duration
	}{
		{largeCount, 4000, largeCount * (4000 - plainReadAllowance) * time.Second / idleBytesPerSecond},
		{largeCount, 1500, largeCount * (1500 - plainReadAllowance) * time.Second / idleBytesPerSecond},
		{plainConnectionBurstCount + excessCount + 1, 0, excessCount * time.Second / plainConnectionsPerSecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, startTime := startLimitedServer(t), time.Now()
			for range test.requestCount {
				testutil.RequireNoError(t, server.sendPlainRequest(test.headerSize))
			}
			if duration := time.Since(startTime); duration < test.minDuration {
				t.Errorf("%d connections with headers of %d bytes took %s, expected at least %s", test.requestCount, test.headerSize, duration, test.minDuration)
			}
			startTime = time.Now()
			testutil.RequireNoError(t, sendRawRequest(server.openConnection(), "/unit", "", 0))
			testutil.RequireEqual(t, "duration of a unit's request", time.Since(startTime), 0)
		})
	}
}

func TestCheckInsOfALargeFleetAtOneAddressAreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The 85,000 units of one address check in at seven stores within 6 s.
		const checkInCount, duration = 85_000 / testcommittee.DepotCount, 6 * time.Second
		server := startLimitedServer(t)
		for range checkInCount {
			startTime := time.Now()
			testutil.RequireNoError(t, server.sendPlainRequest(300))
			testutil.RequireEqual(t, "duration of a check-in", time.Since(startTime), 0)
			time.Sleep(duration / checkInCount)
		}
	})
}

func TestAddressesHoldAMutexInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex AddressMutex
		var flood, other addressBucket
		var requests sync.WaitGroup
		holdMutex := func(ctx context.Context, bucket *addressBucket) error {
			unlock, err := mutex.Lock(context.WithValue(ctx, requestContextKey{}, requestState{connection: &serverConnection{bucket: bucket}}))
			if err == nil {
				time.Sleep(time.Second)
				unlock()
			}
			return err
		}
		for range 100 {
			requests.Go(func() { testutil.RequireNoError(t, holdMutex(t.Context(), &flood)) })
		}
		synctest.Wait()
		cancelled, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		startTime := time.Now()
		testutil.RequireEqual(t, "is cancelled", errors.Is(holdMutex(cancelled, &other), context.DeadlineExceeded), true)
		testutil.RequireNoError(t, holdMutex(t.Context(), &other))
		testutil.RequireEqual(t, "time until the other address has finished", time.Since(startTime), 2*time.Second)
		requests.Wait()
	})
}

func TestListenersInMemoryShareNoDescriptorBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t)
		testutil.RequireNoError(t, sendRawRequest(server.openConnection(), "/", "", 0))
		if server.table.Load().budget == &processBudget || selectBudget(&net.TCPAddr{}) != &processBudget {
			t.Error("a listener in memory has the budget of the process, or a TCP listener has another")
		}
	})
}
