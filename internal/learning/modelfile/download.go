package modelfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// Download atomically replaces the file at path with the verified model of file, and returns its size. With
// includesBase, it adds the tensors of the model's frozen base, if any.
func Download(
	ctx context.Context, reader *client.Task, file client.ModelFile, path string, includesBase bool,
) (size int64, err error) {
	config, err := reader.GetConfig(ctx, file.Config)
	if err != nil {
		return 0, err
	}
	if config.Schema.FrozenBase != nil && includesBase {
		return downloadCheckpoint(ctx, reader, file, &config.Schema, path)
	}
	// No file of a model is larger than this one, so a corrupt source leaves nothing to truncate.
	writeErr := durable.WriteAtomicAt(durable.OS, path, func(output io.WriterAt) error {
		size, err = reader.DownloadModel(ctx, file, output)
		return err
	})
	return size, cmp.Or(err, writeErr)
}

func downloadCheckpoint(
	ctx context.Context, reader *client.Task, file client.ModelFile, schema *protocol.Schema, path string,
) (size int64, _ error) {
	base := schema.FrozenBase
	model, err := reader.GetModel(ctx, file)
	if err != nil {
		return 0, err
	}
	scratch, err := os.CreateTemp(filepath.Dir(path), ".frozen-base-")
	if err != nil {
		return 0, err
	}
	defer scratch.Close()
	if err := cmp.Or(os.Remove(scratch.Name()), reader.CopyFrozenBase(ctx, base, file.Round, scratch)); err != nil {
		return 0, err
	}
	var checkpoint tensor.Checkpoint
	err = errors.Join(checkpoint.AddFile(bytes.NewReader(model)),
		checkpoint.AddFrozenBase(io.NewSectionReader(scratch, 0, base.Size)))
	if err != nil {
		return 0, err
	}
	content := checkpoint.GetFile(schema)
	return content.Size(), durable.WriteAtomic(durable.OS, path, func(output io.Writer) error {
		_, err := io.Copy(output, io.NewSectionReader(content, 0, content.Size()))
		return err
	})
}

// DownloadFrozenBase writes base, which belongs to the model after round, to its file in directory, unless that exists.
func DownloadFrozenBase(
	ctx context.Context, reader *client.Task, base *protocol.FrozenBase, round uint64, directory string,
) error {
	path := filepath.Join(directory, tensor.FormatFrozenBaseName(base.Hash))
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return durable.WriteAtomic(durable.OS, path, func(file io.Writer) error {
		return reader.CopyFrozenBase(ctx, base, round, file)
	})
}
