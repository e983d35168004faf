package server

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzParseUploadRequest(f *testing.F) {
	authorization := &protocol.UploadAuthorization{}
	path := httpapi.FormatUploadPath(&authorization.Envelope.Envelope)
	f.Add(path, httpapi.FormatAuthorization(authorization), "")
	f.Add(path, httpapi.FormatAuthorization(authorization), "9223372036854775808")
	f.Add(path+"/", "Fedledger AA", "+1")
	f.Fuzz(func(t *testing.T, path, authorization, length string) {
		parsed, err := parseUploadRequest(nil, &http.Request{Method: http.MethodPut, URL: &url.URL{Path: path}, Header: http.Header{
			httpapi.HeaderAuthorization: {authorization}, httpapi.HeaderUploadLength: {length},
		}})
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
		} else if (parsed.BlobSize < 0) != (length == "") || httpapi.FormatUploadPath(&parsed.Authorization.Envelope.Envelope) != path {
			t.Fatalf("path %q and length %q parsed as %+v", path, length, parsed)
		}
	})
}
