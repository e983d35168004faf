package httpclient

import (
	"errors"
	"fmt"
	"net/http"
)

// FollowRedirects sends request to a mirror, which may name another http or https URL.
func FollowRedirects(roundTripper http.RoundTripper, request *http.Request) (*http.Response, error) {
	response, err := (&http.Client{Transport: roundTripper, CheckRedirect: checkRedirect}).Do(request)
	return response, errors.Unwrap(err) // The *url.Error repeats the method and the URL.
}

func checkRedirect(request *http.Request, previousRequests []*http.Request) error {
	if scheme := request.URL.Scheme; scheme != "http" && scheme != "https" {
		return fmt.Errorf("redirect has scheme %q, expected http or https", scheme)
	}
	if len(previousRequests) > maxRedirectCount {
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	}
	return nil
}
