package server

import (
	"errors"
	"io"
	"io/fs"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// ReplicaHandlers lets other stores write and read the replicas of this one.
type ReplicaHandlers struct {
	Holder *replication.Holder
	Blobs  *blobfiles.Store
	// OnDamagedBlob is as in BlobOptions. The key comes from the peer and is untrusted.
	OnDamagedBlob func(blobfiles.Key)
}

// RegisterRoutes adds the peer paths for replicas to mux.
func (h ReplicaHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+replication.PathReplicas, flow.ClassControl, h.serveStream)
	mux.Handle("GET "+peers.PathBlobPrefix+"{round}/{name}", flow.ClassBackground, h.serveReplica)
	mux.Handle("GET "+peers.PathProbe, flow.ClassControl, h.serveProbe)
}

func (h ReplicaHandlers) serveProbe(writer http.ResponseWriter, request *http.Request) error {
	if h.Holder.IsDiskFull() {
		writer.Header().Set(peers.HeaderDiskFull, "true")
	}
	return peers.ServeProbe(writer, request)
}

func (h ReplicaHandlers) serveStream(writer http.ResponseWriter, request *http.Request) error {
	key, _ := httpserver.GetPeerKey(request)
	return httpserver.ServeStream(writer, request, func(stream io.ReadWriteCloser) {
		h.Holder.ServeStream(request.Context(), peers.GetCallerDepot(request.Context()), key, stream)
	})
}

// parseBlobKey parses the path wildcards round and name of a peer request.
func parseBlobKey(request *http.Request) (blobfiles.Key, error) {
	round, err := httpserver.ParsePathUint(request, "round")
	if err != nil {
		return blobfiles.Key{}, err
	}
	return blobfiles.ParseName(round, request.PathValue("name"))
}

func (h ReplicaHandlers) serveReplica(writer http.ResponseWriter, request *http.Request) error {
	key, err := parseBlobKey(request)
	if err != nil {
		return err
	}
	file, err := h.Blobs.OpenBlob(key)
	if errors.Is(err, fs.ErrNotExist) {
		h.OnDamagedBlob(key)
		return protocol.Errorf(protocol.CodeNotFound, "store has no replica of blob %s in round %d", key.Blob, key.Round)
	} else if err != nil {
		return err
	}
	defer file.Close()
	writeBlob(writer, request, httpserver.CacheNever, key, newVerifyingReader(file, file.Size(), key, h.OnDamagedBlob))
	return nil
}

// writeBlob serves content with support for Range. The receiver verifies the hash.
func writeBlob(writer http.ResponseWriter, request *http.Request, cacheControl string, key blobfiles.Key, content io.ReadSeeker) {
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Cache-Control", cacheControl)
	header.Set("ETag", `"`+key.Blob.String()+`"`)
	httpserver.ServeContent(writer, request, "", content)
}
