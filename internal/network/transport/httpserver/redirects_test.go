package httpserver_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyMirrorsMayRedirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, _ := startServer(t, httpserver.Options{}, func(writer http.ResponseWriter, request *http.Request) error {
			_, err := io.WriteString(writer, request.Header.Get("Range"))
			return err
		})
		locations := map[string]string{"/moved": origin.URL, "/loop": "/loop", "/file": "file://" + t.TempDir()}
		depot, _ := startServer(t, httpserver.Options{}, func(writer http.ResponseWriter, request *http.Request) error {
			http.Redirect(writer, request, locations[request.URL.Path], http.StatusFound)
			return nil
		})
		client, mirror := newClient(t, nil), testutil.RequireValue(transport.ParseMirrorTarget(depot.URL))
		requireText(t, client, mirror, httpclient.Request{Path: "/moved", Header: http.Header{"Range": {"bytes=5-"}}}, "bytes=5-")
		for _, test := range []struct {
			target             transport.Target
			path, expectedText string
		}{{mirror, "/loop", "more than 10 redirects"}, {mirror, "/file", `scheme "file", expected`}, {depot, "/moved", "302"}} {
			if _, err := fetchText(t, client, test.target, httpclient.Request{Path: test.path}); err == nil || !strings.Contains(err.Error(), test.expectedText) {
				t.Errorf("error for %s is %v, expected one with %q", test.path, err, test.expectedText)
			}
		}
	})
}
