package server

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDownloadsYieldToPublicationOncePerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var precedence publicationPrecedence
		const shortTransfer = maxPublicationPause / 4
		for _, step := range []struct {
			round                           uint64
			transferDuration, expectedPause time.Duration
		}{
			{1, shortTransfer, shortTransfer},
			{1, time.Minute, maxPublicationPause - shortTransfer},
			{1, time.Minute, 0},
			{2, shortTransfer, shortTransfer}, // The slow transfers of round 1 no longer count.
		} {
			time.AfterFunc(step.transferDuration, precedence.beginTransfer(step.round))
			startTime := time.Now()
			content, err := io.ReadAll(yieldingReader{strings.NewReader("copy"), t.Context(), &precedence})
			if actual := time.Since(startTime); actual != step.expectedPause || string(content) != "copy" || err != nil {
				t.Fatalf("step %+v read %q with error %v after %s of virtual time", step, content, err, actual)
			}
		}
	})
}
