package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/ciderlane/fedledger/client"
)

// loadMirrorIndex sets the writer's time if the view comes from an archive that serves as a mirror. The first mirror
// that has a valid index, or none, decides.
func (s *source) loadMirrorIndex(ctx context.Context) (firstErr error) {
	for _, mirrorURL := range s.client.ListHeadMirrors() {
		index, err := s.fetchMirrorIndex(ctx, mirrorURL)
		if index != nil {
			s.writerTime, s.archiveMirrorURL = index.WriterTime, mirrorURL
		}
		if err == nil {
			return nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// fetchMirrorIndex returns nil for a mirror that is no archive.
func (s *source) fetchMirrorIndex(ctx context.Context, mirrorURL string) (*archiveIndex, error) {
	data, err := s.client.FetchOptionalFile(ctx, mirrorURL, archiveIndexPath, maxArchiveIndexSize)
	if err != nil || data == nil {
		return nil, err
	}
	index, err := decodeArchiveIndex(data, s.client.GetNetwork().ID, math.MaxUint64)
	if err == nil && index.Task == s.task.GetName() {
		err = index.Summaries.validate(s.view.GetState().SummaryCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: index of the archive at %s: %w", client.ErrVerification, mirrorURL, err)
	}
	return index, nil
}

// explainContinuousMirror adds to err that a mirror is a continuous archive, which lacks files that a store serves.
func (s *source) explainContinuousMirror(ctx context.Context, err error) error {
	ctx, cancel := context.WithTimeout(ctx, mirrorProbeTimeout)
	defer cancel()
	for _, mirrorURL := range s.client.ListHeadMirrors() {
		if index, _ := s.fetchMirrorIndex(ctx, mirrorURL); index != nil && index.IsContinuous {
			return fmt.Errorf("%w; %s is a continuous archive, which cannot replace a store: audit it with --archive, and copy it as a directory", err, mirrorURL)
		}
	}
	return err
}
