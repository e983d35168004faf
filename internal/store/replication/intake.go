package replication

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/protocol"
)

// Body is the body of a request.
type Body interface {
	io.Reader
	// Interrupt makes a blocked Read fail. It is called from another goroutine.
	Interrupt()
}

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// Intake is one blob on its way to the disk. It computes the hash and the norms while the
// bytes arrive, over any number of requests. Only GetOffset may be called concurrently.
type Intake struct {
	holder   *Holder
	round    *Round
	envelope protocol.Envelope
	partial  *blobfiles.Partial
	norms    *update.NormWriter
	offset   atomic.Int64
}

// StartIntake starts receiving the blob of envelope, which has passed CheckEnvelope. The
// caller ends the intake with Attest or Discard.
func (h *Holder) StartIntake(round *Round, envelope *protocol.Envelope) (*Intake, error) {
	partial, err := h.options.Blobs.CreatePartial(blobfiles.NewEnvelopeKey(envelope), round.BlobSize)
	if err != nil {
		return nil, err
	}
	norms := update.NewNormWriter(&round.snapshot.Config.Schema)
	return &Intake{holder: h, round: round, envelope: *envelope, partial: partial, norms: norms}, nil
}

// GetEnvelope returns the envelope of the blob.
func (i *Intake) GetEnvelope() protocol.Envelope { return i.envelope }

// GetOffset returns the number of bytes received.
func (i *Intake) GetOffset() int { return int(i.offset.Load()) }

// Receive appends body until it ends or ctx is done. If the connection fails, the bytes
// received so far are kept and the error has code protocol.CodeTruncated.
func (i *Intake) Receive(ctx context.Context, body Body) error {
	defer context.AfterFunc(ctx, body.Interrupt)()
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	for {
		size, readErr := fillBuffer(body, buffer[:])
		if err := i.appendData(buffer[:size]); err != nil {
			return err
		}
		switch {
		case errors.Is(readErr, io.EOF):
			return nil
		case readErr != nil && protocol.GetErrorCode(context.Cause(ctx)) != "":
			return context.Cause(ctx)
		case readErr != nil:
			return protocol.Errorf(protocol.CodeTruncated, "body ended at offset %d of %d: %v", i.GetOffset(), i.round.BlobSize, readErr)
		}
	}
}

// fillBuffer differs from io.ReadFull in that it does not replace io.EOF, which tells a
// complete request from a broken one.
func fillBuffer(reader io.Reader, buffer []byte) (size int, err error) {
	for size < len(buffer) && err == nil {
		var readSize int
		readSize, err = reader.Read(buffer[size:])
		size += readSize
	}
	return size, err
}

func (i *Intake) appendData(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if _, err := i.partial.Write(data); err != nil {
		return err
	}
	i.offset.Add(int64(len(data)))
	_, err := i.norms.Write(data)
	return err
}

// Suspend releases the file until the next Receive. After an error, which is also that of
// an earlier failed write, the intake is discarded.
func (i *Intake) Suspend() error { return i.partial.Suspend() }

// Attest verifies the blob, makes it durable and only then signs.
func (i *Intake) Attest() (*Attestation, error) {
	if err := i.partial.Commit(); err != nil {
		return nil, err
	}
	return i.holder.signAttestation(i.round, &i.envelope, i.norms)
}

// Discard deletes the received bytes. It does nothing after Attest.
func (i *Intake) Discard() { i.partial.Discard() }
