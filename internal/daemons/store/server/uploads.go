package server

import (
	"net/http"
	"strconv"

	"github.com/ciderlane/fedledger/internal/daemons/store/upload"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

const headerTusVersion = "Tus-Version"

// UploadHandlers serves uploads in segments, and the core protocol of tus 1.0.
type UploadHandlers struct{ Service *upload.Service }

// RegisterRoutes adds the upload path to mux.
func (h UploadHandlers) RegisterRoutes(mux transport.Mux) {
	const path = "/v1/uploads/{round}/{unit}/{blob}"
	mux.Handle("PUT "+path, flow.ClassControl, h.serveUpload)
	mux.Handle("HEAD "+path, flow.ClassControl, h.serveUpload)
	mux.Handle("PATCH "+path, flow.ClassControl, h.serveUpload)
}

func (h UploadHandlers) serveUpload(writer http.ResponseWriter, request *http.Request) error {
	header := writer.Header()
	header.Set(httpapi.HeaderTusResumable, httpapi.TusVersion)
	header.Set("Cache-Control", transport.CacheNever)
	if status, err := checkTusHeaders(request); err != nil && request.Method != http.MethodPut {
		header.Set(headerTusVersion, httpapi.TusVersion)
		transport.WriteError(fixedStatusWriter{ResponseWriter: writer, status: status}, err)
		return nil
	}
	uploadRequest, err := parseUploadRequest(writer, request)
	if err != nil {
		return err
	}
	progress, err := h.Service.HandleRequest(request.Context(), uploadRequest)
	if progress.Size > 0 {
		header.Set(httpapi.HeaderUploadOffset, strconv.Itoa(progress.Offset))
		header.Set(httpapi.HeaderUploadLength, strconv.Itoa(progress.Size))
	}
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// checkTusHeaders returns, with an error, the HTTP status that tus prescribes for it.
func checkTusHeaders(request *http.Request) (status int, err error) {
	if version := request.Header.Get(httpapi.HeaderTusResumable); version != httpapi.TusVersion {
		return http.StatusPreconditionFailed, protocol.Errorf(protocol.CodeUnsupportedVersion,
			"header %s is %.32q, expected %q", httpapi.HeaderTusResumable, version, httpapi.TusVersion)
	}
	if contentType := request.Header.Get("Content-Type"); request.Method == http.MethodPatch && contentType != httpapi.ContentTypeUpload {
		return http.StatusUnsupportedMediaType, protocol.Errorf(protocol.CodeMalformed,
			"header Content-Type is %.64q, expected %q", contentType, httpapi.ContentTypeUpload)
	}
	return 0, nil
}

// fixedStatusWriter replaces the status of a response.
type fixedStatusWriter struct {
	http.ResponseWriter
	status int
}

func (w fixedStatusWriter) WriteHeader(int) { w.ResponseWriter.WriteHeader(w.status) }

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
		Authorization: authorization, OnAuthenticated: func() { transport.ProtectConnection(request, envelope.Unit) },
		BlobSize: -1, Sender: sender{writer, request}, HasSegments: request.Method == http.MethodPut,
	}
	if witnesses, err := strconv.ParseUint(request.Header.Get(httpapi.HeaderWitnesses), 10, protocol.DepotCount); err == nil {
		parsed.Witnesses = protocol.DepotSet(witnesses)
	}
	if request.Method == http.MethodPatch {
		parsed.Patch = &upload.Patch{Size: request.ContentLength}
		parsed.Patch.Offset, err = parseSizeHeader(request, httpapi.HeaderUploadOffset)
	}
	if err == nil && request.Method != http.MethodHead && request.Header.Get(httpapi.HeaderUploadLength) != "" {
		parsed.BlobSize, err = parseSizeHeader(request, httpapi.HeaderUploadLength)
	}
	return parsed, err
}

func parseSizeHeader(request *http.Request, name string) (int64, error) {
	size, err := strconv.ParseUint(request.Header.Get(name), 10, 63)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeMalformed, "header %s is %.32q, expected a number of bytes", name, request.Header.Get(name))
	}
	return int64(size), nil
}
