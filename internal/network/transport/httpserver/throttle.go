package httpserver

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// readAllowance is the number of unauthenticated bytes that a connection may send without a delay. It
// grows with time and with the size of transfers, up to maxReadAllowance. The zero value is full.
type readAllowance struct {
	mutex      sync.Mutex
	spentSize  int
	refillTime time.Time
}

// addBytes changes the allowance by size, and returns it.
func (a *readAllowance) addBytes(size int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if elapsed := time.Since(a.refillTime); elapsed >= time.Second {
		a.spentSize, a.refillTime = max(0, a.spentSize-int(elapsed.Seconds()*allowanceBytesPerSecond)), time.Now()
	}
	a.spentSize = max(0, a.spentSize-size)
	return maxReadAllowance - a.spentSize
}

// addressThrottle bounds the bytes in both directions and the request rate, and so the CPU time, of
// unauthenticated clients. The connections of an address that have spent their readAllowance share one
// rate, and so do its bulk responses. A unit authenticates within its allowance, and its other responses
// are small, so a heavy client at its address does not delay it.
type addressThrottle struct {
	// transferTime is the Unix time in nanoseconds at which a unit or a peer last moved bulk data.
	transferTime atomic.Int64

	mutex sync.Mutex
	// bucketCount is the number of address buckets with a delayed read.
	bucketCount int
}

// readData reads from the socket of connection.
func (t *addressThrottle) readData(connection *serverConnection, buffer []byte) (int, error) {
	if !connection.isAuthenticated.Load() {
		allowance := connection.allowance.addBytes(0)
		if allowance <= 0 {
			allowance = t.waitForAllowance(connection, throttledReadSize-allowance)
		}
		if !connection.isPlain { // It would close instead of repaying the bytes beyond its allowance.
			allowance = max(allowance, throttledReadSize)
		}
		buffer = buffer[:min(len(buffer), allowance)]
	}
	size, err := connection.Conn.Read(buffer)
	if connection.isAuthenticated.Load() {
		t.recordTransfer(connection, size)
	} else {
		connection.allowance.addBytes(-size)
	}
	return size, err
}

// waitForWrite returns when size bytes of a response may be written to connection, or it is closed. Once
// an anonymous response has minPacedSize bytes, all of them count, so a new connection gains nothing.
func (t *addressThrottle) waitForWrite(connection *serverConnection, size int) {
	if !connection.isAuthenticated.Load() {
		sentSize := int(connection.sentSize.Add(int64(size)))
		if sentSize < minPacedSize {
			return
		} else if sentSize-size < minPacedSize {
			size = sentSize
		}
		_ = connection.bucket.responseLimiter.WaitN(connection.lifetime, size) // The write to a closed connection fails.
	}
	t.recordTransfer(connection, size)
}

// ChargeUnsentBytes delays an anonymous request as if its response had size more bytes. A handler calls
// it for work that the size of its response does not show.
func ChargeUnsentBytes(request *http.Request, size int) {
	for connection := getRequestState(request).connection; connection != nil && size > 0; size -= responseBurstSize / 2 {
		connection.table.throttle.waitForWrite(connection, min(size, responseBurstSize/2))
	}
}

// recordTransfer records size bytes of an authenticated request, or of an authenticated or paced response.
func (t *addressThrottle) recordTransfer(connection *serverConnection, size int) {
	connection.allowance.addBytes(size / transferBytesPerAllowanceByte)
	if size >= minBulkSize && connection.isAuthenticated.Load() {
		t.transferTime.Store(time.Now().UnixNano())
	}
}

// waitForAllowance waits for the time that size bytes take at the connection's share of the rate, or
// until it is closed. It returns the new allowance.
func (t *addressThrottle) waitForAllowance(connection *serverConnection, size int) int {
	bytesPerSecond := float64(idleBytesPerSecond)
	if time.Since(time.Unix(0, t.transferTime.Load())) < busyDuration {
		bytesPerSecond = busyBytesPerSecond
	}
	shareCount := t.changeThrottledCount(connection.bucket, 1)
	defer t.changeThrottledCount(connection.bucket, -1)
	_ = notify.WaitForDuration(connection.lifetime, time.Duration(float64(size)*shareCount/bytesPerSecond*float64(time.Second)))
	return connection.allowance.addBytes(size)
}

// changeThrottledCount returns the number by which each connection of bucket divides the rate.
func (t *addressThrottle) changeThrottledCount(bucket *addressBucket, change int) (shareCount float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bucketCount += min(1, bucket.throttledCount+change) - min(1, bucket.throttledCount)
	bucket.throttledCount += change
	return float64(bucket.throttledCount) * max(1, float64(t.bucketCount)/fullRateBucketCount)
}
