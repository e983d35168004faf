package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// route is a way to reach a store. Each costs the store several times as much as the one before.
type route int

// Anyone on the path can answer on the routes before routeTLS, as a hostile depot could.
const (
	routeDatagram route = iota
	routePlain
	routeTLS
)

// routedSource is a source with the route of one request.
type routedSource struct {
	source
	route route
}

// toPlain returns store without TLS, on the same port.
func (s source) toPlain() source {
	s.target = transport.Target{URL: strings.Replace(s.target.URL, "https:", "http:", 1)}
	return s
}

func (s source) isPlainStore() bool {
	return s.depotIndex >= 0 && strings.HasPrefix(s.target.URL, "http:")
}

// routeSet remembers which routes the network of a unit blocks, so that few check-ins wait for them.
type routeSet struct {
	mutex  sync.Mutex
	routes [routeTLS]struct {
		// failureCount is the number of consecutive operations that only a later route has completed.
		failureCount int
		pauseEnd     time.Time
		// isProven is set while the last operation that tried the route has got an answer on it.
		isProven   bool
		answerTime time.Time
	}
	// datagramStores holds the stores that have answered a datagram since their last timeout of an invitation.
	// datagramLatency is that of the latest answer.
	datagramStores  map[protocol.PublicKey]bool
	datagramLatency time.Duration
	// hasDatagramSilence is set from the first timeout of an invitation.
	hasDatagramSilence bool
}

func (s *routeSet) isPaused(tried route) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.routes[tried].pauseEnd)
}

// areDatagramsProven reports whether silence on that route more likely means busy stores than a firewall.
func (s *routeSet) areDatagramsProven() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.routes[routeDatagram].isProven
}

// areDatagramsPlausible also holds until that route has first failed, as in the first round of a network.
func (s *routeSet) areDatagramsPlausible() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.routes[routeDatagram]
	return state.isProven || !s.hasDatagramSilence && state.failureCount == 0
}

func (s *routeSet) recordDatagramAnswer(storeKey protocol.PublicKey, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.datagramStores == nil {
		s.datagramStores = map[protocol.PublicKey]bool{}
	}
	s.datagramStores[storeKey], s.datagramLatency = true, latency
}

func (s *routeSet) recordDatagramSilence(storeKey protocol.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.datagramStores, storeKey)
	s.hasDatagramSilence = true
}

// isSilenceOverload reports whether the silence of a store more likely means overload than a firewall. Some store must
// have answered within two of the longest intervals between requests. Either this one is in datagramStores, or the
// latest answer took more than maxLatency.
func (s *routeSet) isSilenceOverload(storeKey protocol.PublicKey, maxLatency time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.routes[routeDatagram].answerTime) < 2*idleConnectionTimeout &&
		(s.datagramStores[storeKey] || s.datagramLatency > maxLatency)
}

// presumeDatagrams counts that route as proven unless it has failed. A check-in has time to find out otherwise.
func (s *routeSet) presumeDatagrams() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.routes[routeDatagram].isProven = s.routes[routeDatagram].failureCount == 0
}

// recordResult pauses a route from its second failure. A single one may be an outage that ended during the fallback,
// after which a whole fleet would take a costlier route.
func (s *routeSet) recordResult(tried route, hasWorked bool, roundPeriod time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.routes[tried]
	state.isProven = hasWorked
	if state.failureCount++; hasWorked {
		state.failureCount, state.answerTime = 0, time.Now()
	} else if state.failureCount > 1 {
		state.pauseEnd = time.Now().Add(roundPeriod << (2 * min(state.failureCount-1, maxRoutePauseQuadruplings)))
	}
}

// endPauses follows a failure of all routes, because the unit may be on another network now.
func (s *routeSet) endPauses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.routes {
		s.routes[index].pauseEnd, s.routes[index].isProven = time.Time{}, false
	}
}

// listRoutes returns the stores among sources that the client may ask without TLS, on each usable route in turn.
func (c *Client) listRoutes(sources []source, routes ...route) (routed []routedSource) {
	if c.unitKey == nil {
		return nil
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(store source) bool {
		return store.depotIndex < 0 || isProxied(store.target)
	})
	for _, usable := range routes {
		if !c.routes.isPaused(usable) && (usable != routeDatagram || c.dialDatagram != nil) {
			for _, store := range sources {
				routed = append(routed, routedSource{store, usable})
			}
		}
	}
	return routed
}

// getHedgeDelay is longer for a connection. Nine in ten units check in, and none is in a hurry. If they opened further
// connections as early as other reads do, a briefly busy store would get several times their load.
func (c *Client) getHedgeDelay(asked routedSource) time.Duration {
	if asked.route == routeDatagram {
		return c.getDelayedRaceConfig().HedgeDelay
	}
	return min(c.getFailoverTimeout(), maxCheckInHedgeDelay)
}

// askOverRoutes runs a hedge.Quorum, and records what the result shows about routes and stores. A failure without
// TLS counts against a store only if that route has reached another one, and never as invalid data.
func askOverRoutes[Value any](ctx context.Context, c *Client, sources []routedSource, answerCount int,
	ask func(context.Context, routedSource) (Value, error),
) *hedge.Result[routedSource, Value] {
	// If a fleet left a proven route during a pause of the stores, its connections would then overload them. A unit
	// that will probably be sampled has no time for that, and opens connections soon anyway.
	connectionIndex := slices.IndexFunc(sources, func(next routedSource) bool { return next.route != routeDatagram })
	getHedgeDelay := func(asked routedSource, _ *hedge.Result[routedSource, Value]) time.Duration {
		if connectionIndex > 0 && asked == sources[connectionIndex-1] && c.routes.areDatagramsProven() &&
			!c.isLikelySampledAfterNext(c.GetView().GetState()) {
			return min(c.getRoundPeriod(), maxStorePause)
		}
		return c.getHedgeDelay(asked)
	}
	result := hedge.Quorum[routedSource, Value]{
		Sources: sources, Ask: ask, AnswerCount: answerCount, GetHedgeDelay: getHedgeDelay,
		SpareCount:  min(answerCount, c.GetCommittee().GetMaxFaultyCount()),
		AreSiblings: func(a, b routedSource) bool { return a.hasGroupOf(b.source) },
	}.Run(ctx)
	if ctx.Err() != nil {
		return result
	}
	var hasWorked, hasFailed [routeTLS + 1]bool
	for _, answer := range result.Answers {
		hasWorked[answer.Source.route] = true
	}
	for _, failure := range result.Failures {
		if hasFailed[failure.Source.route] = true; failure.Source.route != routeTLS && hasWorked[failure.Source.route] {
			c.sources.penalizeSource(failure.Source.source, false, c.getRoundPeriod())
		}
	}
	for _, late := range result.Open {
		if hasFailed[late.route] = true; hasWorked[late.route] {
			c.sources.demoteSource(late.source, c.getRoundPeriod())
		}
	}
	for tried := range routeTLS {
		if hasWorked[tried] || hasFailed[tried] && slices.Contains(hasWorked[tried:], true) {
			c.routes.recordResult(tried, hasWorked[tried], c.getRoundPeriod())
		}
	}
	return result
}

// isUnreachable reports whether err shows a store that is down, silent or overloaded. Further requests would not help.
func isUnreachable(err error) bool {
	networkErr, _ := errors.AsType[*net.OpError](err)
	return isTimeout(err) || networkErr != nil && networkErr.Op == "dial" ||
		getResponseCode(err) == protocol.CodeOverloaded
}
