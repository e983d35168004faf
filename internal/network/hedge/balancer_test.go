package hedge_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/ciderlane/fedledger/internal/network/hedge"
)

// testSource has the same owner in upper and lower case.
type testSource rune

func (s testSource) GetOwner() any { return unicode.ToLower(rune(s)) }

// runRequest runs a request to source that ends with err after duration.
func runRequest(balancer *hedge.Balancer[testSource], source testSource, duration time.Duration, err error) {
	_ = balancer.RunRequest(source, func() error {
		time.Sleep(duration)
		return err
	})
}

func requireSourceOrder(t *testing.T, balancer *hedge.Balancer[testSource], expected string) {
	t.Helper()
	sources := []testSource("abc")
	if balancer.SortSources(sources); string(sources) != expected {
		t.Fatalf("order is %s, expected %s", string(sources), expected)
	}
}

func TestBalancerOrdersBySpeedAndRetriesASlowSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var balancer hedge.Balancer[testSource]
		runRequest(&balancer, 'A', 4*time.Second, nil)
		runRequest(&balancer, 'b', time.Second, nil)
		requireSourceOrder(t, &balancer, "cba")
		for range 25 {
			runRequest(&balancer, 'b', time.Second, nil)
		}
		requireSourceOrder(t, &balancer, "cab")
	})
}

func TestBalancerCountsRunningRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var balancer hedge.Balancer[testSource]
		runRequest(&balancer, 'c', 3*time.Second, nil)
		for _, source := range []testSource("aab") {
			go runRequest(&balancer, source, time.Minute, nil)
		}
		synctest.Wait()
		requireSourceOrder(t, &balancer, "bac")
		time.Sleep(time.Second)
		requireSourceOrder(t, &balancer, "bca")
		time.Sleep(time.Second)
		requireSourceOrder(t, &balancer, "cba")
		time.Sleep(time.Minute)
	})
}

func TestBalancerAddsTheDurationsOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var balancer hedge.Balancer[testSource]
		runRequest(&balancer, 'b', 25*time.Millisecond, nil)
		for range 3 {
			runRequest(&balancer, 'a', 10*time.Millisecond, io.EOF)
			runRequest(&balancer, 'c', 10*time.Millisecond, nil)
		}
		requireSourceOrder(t, &balancer, "cba")
	})
}
