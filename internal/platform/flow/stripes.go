package flow

import (
	"slices"
	"time"
)

// Stripes divides the pieces of one file among all of its sources at once. One connection is slow on
// a link with loss or a long round trip, and a hostile source holds only the pieces that it was asked for.
//
// A source gets a further piece whenever it delivers one. Once every piece has been requested, it
// repeats those that it would have delivered twice in the same time, so nothing depends on a rate.
type Stripes struct {
	requestsPerSource int
	// suppliers holds the index of the source that delivered each piece, or noSupplier.
	suppliers []int
	sources   []stripeSource
	// requests holds the open requests, oldest first.
	requests []StripeRequest
}

const noSupplier = -1

type stripeSource struct {
	// duration is that of the latest delivery, or zero.
	duration time.Duration
	// failureCount counts the failures since the latest delivery.
	failureCount int
	retryTime    time.Time
	isExcluded   bool
}

// StripeRequest is one request for a piece.
type StripeRequest struct {
	PieceIndex, SourceIndex int
	StartTime               time.Time
}

// NewStripes returns the state before the first request. Sources with a lower index are preferred.
func NewStripes(pieceCount, sourceCount, requestsPerSource int) *Stripes {
	return &Stripes{requestsPerSource: requestsPerSource, suppliers: slices.Repeat([]int{noSupplier}, pieceCount), sources: make([]stripeSource, sourceCount)}
}

// Advance returns the requests to start, and when to call it again if none ends, or zero.
func (s *Stripes) Advance(now time.Time) (started []StripeRequest, wakeTime time.Time) {
	for previousCount := -1; len(started) > previousCount; {
		previousCount, wakeTime = len(started), time.Time{}
		for sourceIndex := range s.sources {
			pieceIndex, startTime := s.selectPiece(now, sourceIndex)
			switch request := (StripeRequest{pieceIndex, sourceIndex, now}); {
			case pieceIndex < 0:
			case !startTime.After(now):
				started, s.requests = append(started, request), append(s.requests, request)
			case wakeTime.IsZero() || startTime.Before(wakeTime):
				wakeTime = startTime
			}
		}
	}
	return started, wakeTime
}

// selectPiece returns the next piece of a source, or -1, and when to request it.
func (s *Stripes) selectPiece(now time.Time, sourceIndex int) (selectedIndex int, startTime time.Time) {
	source, ownRequests := &s.sources[sourceIndex], s.listRequests(func(r StripeRequest) bool { return r.SourceIndex == sourceIndex })
	if source.isExcluded || len(ownRequests) >= s.requestsPerSource || len(ownRequests) > 0 && source.failureCount > 0 {
		return -1, startTime
	}
	duration := source.duration
	if duration == 0 {
		if duration = initialStripeDuration; len(ownRequests) > 0 {
			duration = max(duration, now.Sub(ownRequests[0].StartTime))
		}
	}
	selectedIndex = -1
	for pieceIndex, supplier := range s.suppliers {
		isForPiece := func(r StripeRequest) bool { return r.PieceIndex == pieceIndex }
		if supplier != noSupplier || slices.ContainsFunc(ownRequests, isForPiece) {
			continue
		}
		others := s.listRequests(isForPiece)
		if len(others) == 0 {
			return pieceIndex, source.retryTime
		}
		if dueTime := others[0].StartTime.Add(time.Duration(1+len(others)) * duration); selectedIndex < 0 || dueTime.Before(startTime) {
			selectedIndex, startTime = pieceIndex, dueTime
		}
	}
	if startTime.Before(source.retryTime) {
		startTime = source.retryTime
	}
	return selectedIndex, startTime
}

func (s *Stripes) listRequests(isSelected func(StripeRequest) bool) (selected []StripeRequest) {
	for _, request := range s.requests {
		if isSelected(request) {
			selected = append(selected, request)
		}
	}
	return selected
}

// IsOpen reports whether request is still needed. Only an open request may be recorded.
func (s *Stripes) IsOpen(request StripeRequest) bool { return slices.Contains(s.requests, request) }

// RecordDelivery closes all requests for the piece of request.
func (s *Stripes) RecordDelivery(now time.Time, request StripeRequest) {
	s.suppliers[request.PieceIndex] = request.SourceIndex
	s.sources[request.SourceIndex] = stripeSource{duration: max(minStripeDuration, now.Sub(request.StartTime))}
	s.requests = slices.DeleteFunc(s.requests, func(r StripeRequest) bool { return r.PieceIndex == request.PieceIndex })
}

// RecordFailure closes request. Its source gets one request at a time until it delivers again.
func (s *Stripes) RecordFailure(now time.Time, request StripeRequest) {
	s.requests = slices.DeleteFunc(s.requests, func(r StripeRequest) bool { return r == request })
	if source := &s.sources[request.SourceIndex]; !source.retryTime.After(request.StartTime) {
		source.retryTime = now.Add(stripeBackoff.GetDelay(source.failureCount))
		source.failureCount++
	}
}

// RejectPiece records that the piece with pieceIndex is corrupt, and that all before it are verified.
// It returns the source of that piece, which it excludes together with its later pieces.
func (s *Stripes) RejectPiece(pieceIndex int) (sourceIndex int) {
	sourceIndex = s.suppliers[pieceIndex]
	for ; pieceIndex < len(s.suppliers); pieceIndex++ {
		if s.suppliers[pieceIndex] == sourceIndex {
			s.suppliers[pieceIndex] = noSupplier
		}
	}
	s.sources[sourceIndex].isExcluded = true
	s.requests = slices.DeleteFunc(s.requests, func(r StripeRequest) bool { return r.SourceIndex == sourceIndex })
	return sourceIndex
}

// HasPiece reports whether the piece with pieceIndex was delivered and not rejected.
func (s *Stripes) HasPiece(pieceIndex int) bool { return s.suppliers[pieceIndex] != noSupplier }

// HasSource reports whether any source has neither been excluded nor failed since its last delivery.
func (s *Stripes) HasSource() bool {
	return slices.ContainsFunc(s.sources, func(source stripeSource) bool { return !source.isExcluded && source.failureCount == 0 })
}
