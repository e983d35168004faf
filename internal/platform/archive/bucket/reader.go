package bucket

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
)

// reader answers like a static web server.
type reader struct {
	getService func() (*s3.Client, error)
	// hasResponded tells an outage, which the caller outlasts, from a wrong endpoint, which fails at once.
	hasResponded atomic.Bool
}

// NewReader returns a transport for GET requests of s3 URLs. Its first request loads the AWS settings.
func NewReader() http.RoundTripper {
	return &reader{getService: sync.OnceValues(func() (*s3.Client, error) { return newService(context.Background()) })}
}

func (r *reader) RoundTrip(request *http.Request) (*http.Response, error) {
	service, err := r.getService()
	if err != nil {
		return nil, err
	}
	input := &s3.GetObjectInput{Bucket: &request.URL.Host, Key: new(strings.TrimPrefix(request.URL.Path, "/"))}
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	if byteRange := request.Header.Get("Range"); byteRange != "" {
		input.Range = &byteRange
	}
	object, err := service.GetObject(request.Context(), input)
	status := getStatus(err)
	if err == nil || status != 0 {
		r.hasResponded.Store(true)
	}
	switch err = classifyError(err); {
	case err == nil:
		if response.Body, response.ContentLength = object.Body, -1; object.ContentLength != nil {
			response.ContentLength = *object.ContentLength
		}
		if aws.ToString(object.ContentRange) != "" {
			response.StatusCode = http.StatusPartialContent
		}
		return response, nil
	case request.Context().Err() != nil:
		return nil, context.Cause(request.Context())
	case errors.Is(err, fs.ErrNotExist), status == http.StatusRequestedRangeNotSatisfiable,
		// Without the permission to list, that is the answer for a missing head. The index repeats a real denial.
		status == http.StatusForbidden && strings.HasSuffix(request.URL.Path, httpapi.PathHead):
		response.StatusCode = status
	case errors.Is(err, archive.ErrUnreachable) && r.hasResponded.Load():
		response.StatusCode = http.StatusServiceUnavailable
	default:
		return nil, err
	}
	response.Header.Set(httpapi.HeaderErrorMessage, err.Error())
	return response, nil
}
