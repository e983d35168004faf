//go:build external

package auditcmd_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/archive/bucket"
	"github.com/ciderlane/fedledger/internal/testing/s3test"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// testMultipartFaults injects faults after the creation of a multipart upload.
func (f *bucketFixture) testMultipartFaults(t *testing.T) {
	content := bytes.Repeat([]byte("fedledger"), 2<<20)
	uploadContent := func(ctx context.Context, prefix string, intercept s3test.Interceptor) error {
		f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.URL.Query().Has("uploadId") {
				intercept(writer, request, server)
			} else {
				server.ServeHTTP(writer, request)
			}
		})
		storage := testutil.RequireValue(bucket.Open(ctx, formatLocation(prefix), bucket.Options{MaxRetryCount: 2}))
		return storage.WriteParts("/pack", int64(len(content)), func(file io.WriterAt) error {
			_, err := file.WriteAt(content, 0)
			return err
		})
	}

	// A server may forget the ID of an upload once it is complete.
	var completedID atomic.Pointer[string]
	err := uploadContent(t.Context(), "lost-completion",
		func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			uploadID := request.URL.Query().Get("uploadId")
			if request.Method == http.MethodPost && completedID.CompareAndSwap(nil, &uploadID) {
				server.ServeHTTP(httptest.NewRecorder(), request)
				panic(http.ErrAbortHandler)
			} else if completed := completedID.Load(); completed != nil && *completed == uploadID {
				s3test.WriteError(writer, http.StatusNotFound, "NoSuchUpload")
			} else {
				server.ServeHTTP(writer, request)
			}
		})
	if err != nil || f.ReadObjects(t, "lost-completion")["/pack"] != string(content) {
		t.Errorf("error after a lost response to the completion is %v, expected nil and an intact object", err)
	}

	// The abort of the upload fails too, which must not change the class of the error.
	for code, test := range map[string]struct {
		status   int
		expected error
	}{
		"InternalError": {http.StatusInternalServerError, archive.ErrUnreachable},
		"NoSuchUpload":  {http.StatusNotFound, archive.ErrUnreachable},
		"AccessDenied":  {http.StatusForbidden, archive.ErrUnusable},
	} {
		err := uploadContent(t.Context(), code, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, request.Body)
			s3test.WriteError(writer, test.status, code)
		})
		if !errors.Is(err, test.expected) {
			t.Errorf("error after %s is %v, expected %v", code, err, test.expected)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err = uploadContent(ctx, "canceled", func(http.ResponseWriter, *http.Request, http.Handler) {
		cancel()
		panic(http.ErrAbortHandler)
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error after a cancellation is %v, expected %v", err, context.Canceled)
	}
}
