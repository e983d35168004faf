package server

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
)

// maxPublicationPause limits, per round, the time for which downloads of the 8-bit copy yield.
// It covers a model of 8 MB at 1,000 Mbit/s, including TCP slow start.
const maxPublicationPause = 400 * time.Millisecond

// publicationPrecedence pauses the downloads of the open round while the new model goes to its
// first readers and to the depots that lack it. These would otherwise get one share of the
// link among dozens. The zero value is ready for concurrent use.
type publicationPrecedence struct {
	changes notify.Signal

	mutex sync.Mutex
	// The first transfer of round sets pauseEnd.
	round         uint64
	pauseEnd      time.Time
	transferCount int
}

// beginTransfer announces a transfer of the base model of round, and returns the function that
// announces its end.
func (p *publicationPrecedence) beginTransfer(round uint64) (endTransfer func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if round > p.round {
		p.round, p.pauseEnd, p.transferCount = round, time.Now().Add(maxPublicationPause), 0
	}
	round = p.round
	p.transferCount++
	return func() {
		defer p.changes.Broadcast()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if round == p.round {
			p.transferCount--
		}
	}
}

// getRemainingPause is positive while other downloads yield.
func (p *publicationPrecedence) getRemainingPause() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.transferCount == 0 {
		return 0
	}
	return time.Until(p.pauseEnd)
}

// yieldingReader waits before each read while publication has precedence.
type yieldingReader struct {
	io.ReadSeeker
	ctx        context.Context
	precedence *publicationPrecedence
}

func (r yieldingReader) Read(buffer []byte) (int, error) {
	if pause := r.precedence.getRemainingPause(); pause > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, pause)
		defer cancel()
		// The read continues after the timeout, and the write reports a closed connection.
		_ = r.precedence.changes.WaitUntil(ctx, func() bool { return r.precedence.getRemainingPause() <= 0 })
	}
	return r.ReadSeeker.Read(buffer)
}
