package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// Classes of errors, for errors.Is.
var (
	// ErrVerification means that no source served valid data and at least one served forged
	// or corrupt data, or that signed checkpoints conflict.
	ErrVerification = errors.New("verification failed")
	// ErrUnavailable means that the data is unreachable or does not exist yet.
	ErrUnavailable = errors.New("unavailable")
	// ErrExpired means that the verified state shows that the retention period has ended.
	ErrExpired = errors.New("content expired")
	// ErrStale accompanies ErrUnavailable if a head was older than the stored checkpoint.
	ErrStale = errors.New("stale head")
	// ErrRoundClosed means that the round is closed without the update.
	ErrRoundClosed = errors.New("round closed")
	// ErrRefused means that an honest depot or the ledger refuses an update or a proposal.
	// protocol.GetErrorCode returns the reason.
	ErrRefused = errors.New("refused")
)

// ErrInvalidMirror is matched by the error of Open for an unusable element of Options.Mirrors.
var ErrInvalidMirror = errors.New("invalid mirror")

// errStorage marks a failure of local storage, which no other source can repair.
var errStorage = errors.New("local storage")

// SourceError is the failure of one store or mirror.
type SourceError struct {
	URL string
	// DepotIndex is -1 for a mirror.
	DepotIndex int
	Err        error
}

func (e *SourceError) Error() string { return e.URL + ": " + e.Err.Error() }
func (e *SourceError) Unwrap() error { return e.Err }

// ConflictError reports two validly signed checkpoints that cannot belong to one log. It
// matches ErrVerification.
type ConflictError struct {
	Evidence *Evidence
	// Path is the saved evidence file. It is empty if the client has no storage.
	Path string
}

func (e *ConflictError) Error() string {
	message := fmt.Sprintf("%v: signed checkpoints of sizes %d and %d conflict", ErrVerification,
		e.Evidence.Older.Checkpoint.Checkpoint.Size, e.Evidence.Newer.Checkpoint.Checkpoint.Size)
	if e.Path != "" {
		message += "; evidence saved to " + e.Path
	}
	return message
}

func (e *ConflictError) Unwrap() error { return ErrVerification }

// markInvalid classifies err, which may be nil, as ErrVerification.
func markInvalid(err error) error {
	if err == nil || errors.Is(err, ErrVerification) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrVerification, err)
}

// isFatal reports whether err ends an operation without a failover.
func isFatal(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict || errors.Is(err, errStorage)
}

func newCancellationError(ctx context.Context, description string) error {
	return fmt.Errorf("%s: %w: %w", description, ErrUnavailable, context.Cause(ctx))
}

// getResponseCode returns the unverified code with which a source refused a request, or ""
// if err is not a refusal.
func getResponseCode(err error) protocol.ErrorCode {
	if response, isRefusal := errors.AsType[*httpclient.ResponseError](err); isRefusal {
		return protocol.GetErrorCode(response)
	}
	return ""
}

// summarizeFailures classifies an operation in which every source failed. It does not wrap
// the refusals of sources, because a hostile source chooses their codes.
func (c *Client) summarizeFailures(description string, failures []error) error {
	class := ErrUnavailable
	messages := make([]string, len(failures))
	for index, failure := range failures {
		if errors.Is(failure, ErrVerification) {
			return c.markOutage(fmt.Errorf("%s: %w", description, failure), failures)
		}
		if errors.Is(failure, ErrStale) {
			class = fmt.Errorf("%w: %w", ErrUnavailable, ErrStale)
		}
		messages[index] = failure.Error()
	}
	const maxQuotedFailures = 2
	if omittedCount := len(messages) - maxQuotedFailures; omittedCount > 1 {
		messages = append(messages[:maxQuotedFailures], fmt.Sprintf("and %d other failures", omittedCount))
	}
	return fmt.Errorf("%s: %w: %s", description, class, strings.Join(messages, "; "))
}

// summarizeMissingHeads is summarizeFailures for a sync with too few valid heads. Invalid ones of faulty depots
// do not make that an ErrVerification, because they are not the only copies.
func (c *Client) summarizeMissingHeads(description string, failures []error) error {
	err := c.summarizeFailures(description, failures)
	if _, isMarked := errors.AsType[outageError](err); isMarked {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return err
}

// outageError is an ErrVerification that faulty depots can cause while the honest ones are down.
type outageError struct{ error }

func (e outageError) Unwrap() error { return e.error }

// markOutage wraps err in outageError if at most f depots or mirrors served
// invalid data, and another source failed without doing so.
func (c *Client) markOutage(err error, failures []error) error {
	invalidSources, hasOtherFailure := map[any]bool{}, false
	for _, failure := range failures {
		switch failed, hasSource := errors.AsType[*SourceError](failure); {
		case !errors.Is(failure, ErrVerification):
			hasOtherFailure = true
		case !hasSource:
			return err
		case failed.DepotIndex < 0:
			invalidSources[failed.URL] = true
		default:
			invalidSources[failed.DepotIndex] = true
		}
	}
	if hasOtherFailure && len(invalidSources) <= c.GetCommittee().GetMaxFaultyCount() {
		return outageError{err}
	}
	return err
}

// isOutage reports whether an operation that failed with err may succeed once its sources recover.
func isOutage(err error) bool {
	_, isMarked := errors.AsType[outageError](err)
	return isMarked || errors.Is(err, ErrUnavailable)
}

// summarizeSyncFailures classifies a sync that obtained no head. Signatures cover the network ID,
// so those of another network look forged. A stale head shows that network is the right one.
func (c *Client) summarizeSyncFailures(failures []error) error {
	err := c.summarizeFailures("sync", failures)
	if protocol.GetErrorCode(err) != protocol.CodeInvalidSignature || errors.Is(errors.Join(failures...), ErrStale) {
		return err
	}
	return fmt.Errorf("%w; no source has a head that is signed for network %q with fingerprint %s: "+
		"the genesis file probably belongs to another network than the sources, or else the signature is forged", err, c.network.Genesis.Name, c.network.ID)
}
