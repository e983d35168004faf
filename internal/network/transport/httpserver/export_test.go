package httpserver

import (
	"net/http"
	"time"
)

// SetStallTimeout makes reads of the body of request fail with ErrStalled if no byte
// arrives for timeout, instead of the default of Serve. It is called before reading.
func SetStallTimeout(request *http.Request, timeout time.Duration) {
	if body := getRequestState(request).body; body != nil {
		body.timeout, body.renewalTime = timeout, time.Time{}
	}
}
