package audit

import (
	"context"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// fetchFrozenBase verifies the frozen base, if any, of the model of file, and writes it to the archive. It reads
// each base once per audit.
func (s *source) fetchFrozenBase(ctx context.Context, at location, file client.ModelFile) error {
	config, err := s.client.GetConfig(ctx, file.Config)
	if err != nil || config.Schema.FrozenBase == nil {
		return at.wrapFetchError("config", err)
	}
	base := config.Schema.FrozenBase
	if _, isVerified := s.verifiedBases.Load(protocol.HashValue(base)); isVerified {
		return nil
	}
	if path := httpapi.FormatModelPath(base.Hash); s.archive == nil {
		err = s.task.CopyFrozenBase(ctx, base, file.Round, io.Discard)
	} else if !s.archive.hasFrozenBase(path, base) {
		err = s.archive.storage.WriteParts(path, base.Size, func(output io.WriterAt) error {
			return s.task.CopyFrozenBase(ctx, base, file.Round, io.NewOffsetWriter(output, 0))
		})
	}
	if err == nil {
		s.verifiedBases.Store(protocol.HashValue(base), true)
	}
	return at.wrapFetchError(fmt.Sprint("frozen base ", base.Hash), err)
}

func (w *archiveWriter) hasFrozenBase(path string, base *protocol.FrozenBase) bool {
	file, err := w.storage.OpenFile(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return base.CheckContent(file) == nil
}
