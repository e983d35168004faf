package unit

import (
	"log/slog"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
)

// outageLogInterval separates the warnings of one outage.
const outageLogInterval = 10 * time.Minute

// outageLog reports the periods in which the client reaches no source. The zero value is ready.
type outageLog struct {
	mutex sync.Mutex
	// startTime is zero while there is no outage.
	startTime, warningTime time.Time
}

func (l *outageLog) observeEvent(logger *slog.Logger, event client.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case event.Kind == client.EventOutage && event.Time.Sub(l.warningTime) >= outageLogInterval:
		if l.startTime.IsZero() {
			l.startTime = event.Time
		}
		l.warningTime = event.Time
		logger.Warn("cannot reach the depots; retrying", "duration", event.Time.Sub(l.startTime).Round(time.Second), "error", event.Err)
	case event.Kind == client.EventHead && !l.startTime.IsZero():
		logger.Info("reached the depots again", "duration", event.Time.Sub(l.startTime).Round(time.Second))
		l.startTime, l.warningTime = time.Time{}, time.Time{}
	}
}
