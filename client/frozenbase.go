package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// GetFrozenPiece returns a verified piece of base, which belongs to the model after round. partial lets the next call
// for that piece continue an interrupted one. The sources must support range requests.
func (t *Task) GetFrozenPiece(
	ctx context.Context, base *protocol.FrozenBase, round uint64, pieceIndex int, partial *PartialDownload,
) ([]byte, error) {
	offset, size := base.LocatePiece(pieceIndex)
	if !partial.HasContentOf(base.Pieces[pieceIndex]) {
		*partial = PartialDownload{content: make(memoryFile, 0, size)}
	}
	transfer := &download{
		client: t.Client, path: httpapi.FormatModelPath(base.Hash), expectedHash: base.Pieces[pieceIndex], maxSize: size,
		destination: &partial.content, pieceOffset: &offset,
	}
	partial.resumeTransfer(transfer)
	err := transfer.run(ctx, t.listSourcesForRound(round), t.newExpiryCheck(ctx, round, base.Hash))
	if partial.recordTransfer(transfer, err); err != nil {
		return nil, err
	}
	return partial.content[:transfer.size], nil
}

// CopyFrozenBase writes base, which belongs to the model after round, to writer. Only a success verifies the bytes.
func (t *Task) CopyFrozenBase(ctx context.Context, base *protocol.FrozenBase, round uint64, writer io.Writer) error {
	reader, pipe := io.Pipe()
	sendBase := func(ctx context.Context) { pipe.CloseWithError(t.streamFrozenBase(ctx, base, round, pipe)) }
	defer parallel.StartTask(ctx, sendBase)()
	defer reader.Close()
	err := base.CheckContent(io.TeeReader(reader, writer))
	if protocol.GetErrorCode(err) == protocol.CodeHashMismatch {
		return markInvalid(err)
	}
	return err
}

// streamFrozenBase reads a whole stream from a single mirror, or from mirrors of which none supplies the first piece,
// because a web server may ignore Range.
func (t *Task) streamFrozenBase(ctx context.Context, base *protocol.FrozenBase, round uint64, writer io.Writer) error {
	for pieceIndex := 0; len(t.sources.mirrors) != 1; pieceIndex++ {
		piece, err := t.GetFrozenPiece(ctx, base, round, pieceIndex, &PartialDownload{})
		if pieceIndex == 0 && len(t.sources.mirrors) > 0 && errors.Is(err, ErrUnavailable) {
			break
		} else if err == nil {
			_, err = writer.Write(piece)
		}
		if err != nil || pieceIndex == len(base.Pieces)-1 {
			return err
		}
	}
	stream, err := t.OpenStream(ctx, httpapi.FormatModelPath(base.Hash))
	if err == nil {
		defer stream.Close()
		_, err = io.Copy(writer, stream)
	}
	return err
}

// StageFrozenBase sends file, the frozen base of the model that proposal installs, to the stores that lack it. It
// fails unless a quorum of depots has the file. StageModel follows it.
func (c *Client) StageFrozenBase(ctx context.Context, proposal *protocol.SignedProposal, file *io.SectionReader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hash, sources := proposal.Proposal.Action.GetInstalledModel().FrozenBase, c.sources.listForRead()
	timeout := computeStagingTimeout(proposal)
	sendFile := func(store source, size int64) error {
		request := c.newFileStagingRequest(proposal, hash, io.NewSectionReader(file, 0, size))
		_, err := c.requestBody(ctx, store, &timeouts{stall: timeout}, request, httpapi.MaxProofSize)
		return err
	}
	var group sync.WaitGroup
	var mutex sync.Mutex
	var holders []source
	var failures []error
	startTime, quorum := time.Now(), c.GetCommittee().GetQuorum()
	for _, store := range sources {
		group.Go(func() {
			err := sendFile(store, 0)
			if getResponseCode(err) == protocol.CodeNotYetAvailable {
				err = sendFile(store, file.Size())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, &SourceError{URL: store.target.URL, DepotIndex: store.depotIndex, Err: err})
			} else if holders = append(holders, store); countGroups(holders) >= quorum {
				// Some holders may have lied, so the other stores get as much time again.
				time.AfterFunc(max(time.Since(startTime), timeout), cancel)
			}
		})
	}
	if group.Wait(); countGroups(holders) < quorum {
		description := fmt.Sprintf("%d of the required %d depots stored the frozen base", countGroups(holders), quorum)
		return c.summarizeFailures(description, failures)
	}
	return nil
}

func computeStagingTimeout(proposal *protocol.SignedProposal) time.Duration {
	if config := proposal.Proposal.Action.GetInstalledConfig(); config != nil && config.Schema.FrozenBase != nil {
		return stagingTimeout + time.Duration(config.Schema.FrozenBase.Size/minHashBytesPerSecond)*time.Second
	}
	return stagingTimeout
}

// GetTrafficReadiness is GetArchitectureReadiness for the units that report no monthly limit below size bytes.
func (c *Client) GetTrafficReadiness(ctx context.Context, size uint64, units ...protocol.PublicKey,
) (*FleetReadiness, error) {
	return c.countFleet(ctx, fmt.Sprint(httpapi.PathFleetTraffic, size), httpapi.Fleet{}, "a traffic limit", units...)
}
