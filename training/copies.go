package training

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"strings"
	"unique"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// A prefetch adds about 50 KB to a round of 2 million parameters, which is most of what it takes from the opening if
// the copy is recent. journal/prefetch.md has the traffic and the round time for other limits.
const (
	// maxRecentCopyProduct limits the size of a recent copy in bytes times its age in rounds, so its patch has at
	// most about 310 KB.
	maxRecentCopyProduct = 30_000_000
	// A sample above referenceSampleSize lowers that limit in proportion, because its patches share the depots' links.
	referenceSampleSize = 2000
)

// IsRecentCopy reports whether a copy needs no prefetch for a round of sampledCount units, in which it has age rounds.
func IsRecentCopy(age uint64, copySize int, sampledCount uint32) bool {
	return float64(age)*float64(copySize)*max(1, float64(sampledCount)/referenceSampleSize) <= maxRecentCopyProduct
}

// CopyStorage keeps one copy. It may lose or damage it, which costs one download of a whole copy.
type CopyStorage interface {
	// OpenCopy returns the data of the last WriteCopy, until the caller closes closer.
	OpenCopy() (content *io.SectionReader, closer io.Closer, err error)
	WriteCopy(data []byte) error
}

// CopyCache downloads each copy of a model as a patch from the previous one. It is not safe for concurrent use.
type CopyCache struct {
	// Task is the one whose model the copies belong to. A unit has one cache for each.
	Task *client.Task
	// Storage is by default memory, which the caches of one process share for equal copies.
	Storage CopyStorage
	// Partial holds an unfinished download. It is the default of client.ModelFile.Partial.
	Partial client.PartialDownload

	// written names the data of the last WriteCopy. After its writeErr, a prefetch would only add traffic.
	written  client.ModelFile
	writeErr error
}

// Prefetch updates the copy to that of the open round if the next round samples the unit for Task, unless
// IsRecentCopy. Call it once per round, within Client.RunUntilSampled. After a failure the unit still takes part.
func (c *CopyCache) Prefetch(ctx context.Context) error {
	view := c.Task.Client.GetView()
	if name, isSampled, err := c.Task.FindNextSampledTask(ctx, view); !isSampled || name != c.Task.GetName() {
		return err
	} else if view, err = c.Task.LoadView(ctx, view); err != nil {
		return err
	} else if _, err = c.Task.GetDelayedReplacement(ctx, view); err != nil {
		return err
	}
	file, isDue := c.SelectPrefetchFile()
	if !isDue {
		return nil
	}
	config, err := c.Task.GetConfig(ctx, file.Config)
	if err == nil {
		_, err = c.GetCopy(ctx, file, &config.Schema)
	}
	return err
}

// SelectPrefetchFile is Task.SelectPrefetchFile for a cache without that copy or a recent one.
func (c *CopyCache) SelectPrefetchFile() (file client.ModelFile, isDue bool) {
	if file, isDue = c.Task.SelectPrefetchFile(); !isDue || c.writeErr != nil || c.written.Hash == file.Hash {
		return file, false
	}
	content, closer, err := c.getStorage().OpenCopy()
	if err != nil {
		return file, true
	}
	defer closer.Close()
	hash, state := hashCopy(content), cmp.Or(c.Task.GetView(), c.Task.Client.GetView()).GetState()
	isReplaced := state.Delay.IsReplacementDue() || c.written.Round < state.Release.ReplacedRound
	isRecent := hash == c.written.Hash && c.written.Config == file.Config && !isReplaced &&
		IsRecentCopy(file.Round+1-c.written.Round, int(content.Size()), c.Task.Client.GetView().GetRound().SampledCount)
	return file, hash != file.Hash && !isRecent
}

// LoadCopy is GetCopy and DecodeModel. It suits Scorer.LoadCopy.
func (c *CopyCache) LoadCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) (*Model, error) {
	data, err := c.GetCopy(ctx, file, schema)
	if err != nil {
		return nil, err
	}
	return DecodeModel(schema, data)
}

// GetCopy returns the verified copy under schema that file names. It keeps that, unless it holds a prefetched one.
func (c *CopyCache) GetCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) ([]byte, error) {
	var hash protocol.Hash
	if content, closer, err := c.getStorage().OpenCopy(); err == nil {
		defer closer.Close()
		if hash = hashCopy(content); hash == file.Hash {
			data := make([]byte, content.Size())
			if _, _ = content.ReadAt(data, 0); protocol.HashBytes(data) == file.Hash { // The hash detects an error.
				return data, nil
			}
		}
		// No store knows the hash of a damaged copy, so like a missing one it causes a full download.
		if base, err := patch.OpenBase(schema, hash, content); err == nil {
			file.Base = base
		}
	}
	file.Partial = cmp.Or(file.Partial, &c.Partial)
	data, err := c.Task.GetModel(ctx, file)
	if prefetched, isDue := c.Task.SelectPrefetchFile(); err == nil && (!isDue || prefetched.Hash != hash) {
		c.written = client.ModelFile{Hash: file.Hash, Round: file.Round, Config: file.Config}
		c.writeErr = c.Storage.WriteCopy(data)
	}
	return data, err
}

func (c *CopyCache) getStorage() CopyStorage {
	if c.Storage == nil {
		c.Storage = &memoryCopy{}
	}
	return c.Storage
}

// hashCopy returns zero if content is unreadable or exceeds the size of any copy.
func hashCopy(content *io.SectionReader) (hash protocol.Hash) {
	if content.Size() <= protocol.MaxModelFileSize {
		hash, _ = protocol.HashReader(io.NewSectionReader(content, 0, content.Size()))
	}
	return hash
}

// memoryCopy implements CopyStorage.
type memoryCopy struct{ data unique.Handle[string] }

func (m *memoryCopy) OpenCopy() (*io.SectionReader, io.Closer, error) {
	if m.data == (unique.Handle[string]{}) {
		return nil, nil, fs.ErrNotExist
	}
	reader := strings.NewReader(m.data.Value())
	return io.NewSectionReader(reader, 0, reader.Size()), io.NopCloser(reader), nil
}

func (m *memoryCopy) WriteCopy(data []byte) error {
	m.data = unique.Make(string(data))
	return nil
}
