package server

import (
	"net/http"
	"strconv"

	"github.com/ciderlane/fedledger/internal/daemons/store/upload"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// UploadHandlers serves uploads in segments.
type UploadHandlers struct{ Service *upload.Service }

// RegisterRoutes adds the upload path to mux.
func (h UploadHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("PUT /v1/uploads/{round}/{unit}/{blob}", flow.ClassControl, h.serveUpload)
}

func (h UploadHandlers) serveUpload(writer http.ResponseWriter, request *http.Request) error {
	writer.Header().Set("Cache-Control", httpserver.CacheNever)
	uploadRequest, err := parseUploadRequest(writer, request)
	if err == nil {
		err = h.Service.HandleRequest(request.Context(), uploadRequest)
	}
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func parseUploadRequest(writer http.ResponseWriter, request *http.Request) (upload.Request, error) {
	authorization, err := httpapi.ParseAuthorization(request.Header.Get(httpapi.HeaderAuthorization))
	if err != nil {
		return upload.Request{}, err
	}
	envelope := &authorization.Envelope.Envelope
	if expectedPath := httpapi.FormatUploadPath(envelope); request.URL.Path != expectedPath {
		return upload.Request{}, protocol.Errorf(protocol.CodeMalformed, "path does not match the envelope, expected %s", expectedPath)
	}
	parsed := upload.Request{
		Authorization: authorization, OnAuthenticated: func() { httpserver.ProtectConnection(request, envelope.Unit) },
		BlobSize: -1, Sender: sender{writer, request},
		Durations: httpapi.ParseDurations(request.Header.Get(httpapi.HeaderDurations)),
	}
	witnesses := request.Header.Get(httpapi.HeaderWitnesses)
	parsed.IsResumed = witnesses != "" && witnesses != "0"
	if length := request.Header.Get(httpapi.HeaderUploadLength); length != "" {
		size, err := strconv.ParseUint(length, 10, 63)
		if err != nil {
			return upload.Request{}, protocol.Errorf(protocol.CodeMalformed, "header %s is %.32q, expected a number of bytes", httpapi.HeaderUploadLength, length)
		}
		parsed.BlobSize = int64(size)
	}
	return parsed, nil
}
