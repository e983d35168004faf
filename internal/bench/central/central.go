// Package central is the lower bound on the round time of any system with one server. Its server
// only sends models and discards updates: it has no TLS, signatures, check-ins, storage or aggregation.
package central

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// modelSize is that of the float32 model, and limits every body.
	modelSize = 8_000_000
	// connectionCount transfers in each direction fill a link without overflowing its queue.
	connectionCount = 32
	// requestTimeout admits connectionCount reference transfers on a link of 2 Mbit/s.
	requestTimeout = 5 * time.Minute
)

// Workload describes a round. Sizes are in bytes.
type Workload struct {
	SampledCount, ReportingCount int
	DownloadSize, UpdateSize     int
}

// Workloads has the rounds of full.toml, compact.toml and compact/unsliced.toml in scenarios/.
var Workloads = map[string]Workload{
	"reference": {SampledCount: 2000, ReportingCount: 1400, DownloadSize: 2_000_000, UpdateSize: 2_000_000},
	"compact":   {SampledCount: 2000, ReportingCount: 1400, DownloadSize: 220_000, UpdateSize: 42_000},
	"unsliced":  {SampledCount: 2000, ReportingCount: 1400, DownloadSize: 340_000, UpdateSize: 254_000},
}

// Result holds the times of a round, as a scenario's report defines them.
type Result struct {
	TransferSeconds    float64 `json:"transfer_seconds"`
	PublicationSeconds float64 `json:"publication_seconds"`
	RoundSeconds       float64 `json:"round_seconds"`
}

func generateContent() []byte {
	content := make([]byte, modelSize)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	return content
}

// NewHandler returns the server. It discards the request body, and answers /N with N bytes.
func NewHandler() http.Handler {
	content := generateContent()
	return http.StripPrefix("/", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		size, err := strconv.ParseUint(request.URL.Path, 10, 32)
		if err != nil || size > modelSize {
			http.Error(writer, fmt.Sprintf("path is not a size of 0 to %d bytes", modelSize), http.StatusNotFound)
		} else if _, err := io.Copy(io.Discard, http.MaxBytesReader(writer, request.Body, modelSize)); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else {
			writer.Header().Set("Content-Length", strconv.FormatUint(size, 10))
			_, _ = writer.Write(content[:size]) // The client notices a short body.
		}
	}))
}

// Serve runs the server on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: NewHandler(), ReadTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports a failed listener.
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Fleet performs the transfers of all units, on connections that it keeps between rounds.
type Fleet struct {
	address string
	content []byte
	client  http.Client
}

// NewFleet returns the units of the server at the host:port address.
func NewFleet(address string) *Fleet {
	return &Fleet{address: address, content: generateContent(), client: http.Client{
		Transport: &http.Transport{MaxIdleConnsPerHost: 2 * connectionCount}, Timeout: requestTimeout,
	}}
}

// RunRound uses the best order for a duplex link: the units that report download first.
func (f *Fleet) RunRound(ctx context.Context, workload Workload) (Result, error) {
	downloads, uploadSlots := make(chan int, workload.SampledCount), make(chan struct{}, connectionCount)
	for unitIndex := range workload.SampledCount {
		downloads <- unitIndex
	}
	close(downloads)
	group, transferContext := errgroup.WithContext(ctx)
	uploadUpdate := func() error {
		uploadSlots <- struct{}{}
		defer func() { <-uploadSlots }()
		return f.exchangeBytes(transferContext, workload.UpdateSize, 0)
	}
	startTime := time.Now()
	for range connectionCount {
		group.Go(func() error {
			for unitIndex := range downloads {
				if err := f.exchangeBytes(transferContext, 0, workload.DownloadSize); err != nil {
					return err
				}
				if unitIndex < workload.ReportingCount {
					group.Go(uploadUpdate)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	transferSeconds := time.Since(startTime).Seconds()
	err := f.exchangeBytes(ctx, 0, modelSize)
	roundSeconds := time.Since(startTime).Seconds()
	return Result{TransferSeconds: transferSeconds, PublicationSeconds: roundSeconds - transferSeconds, RoundSeconds: roundSeconds}, err
}

func (f *Fleet) exchangeBytes(ctx context.Context, requestSize, responseSize int) error {
	url := fmt.Sprintf("http://%s/%d", f.address, responseSize)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(f.content[:requestSize]))
	if err != nil {
		return err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	size, err := io.Copy(io.Discard, response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || size != int64(responseSize)) {
		return fmt.Errorf("%s: status %d with %d bytes, expected 200 with %d", url, response.StatusCode, size, responseSize)
	}
	return err
}
