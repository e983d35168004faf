package unit

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// With a trainer command, a unit never holds the elements of a model: it reads each range from a copy or a
// file on its way to the trainer, an update or the installed file. See journal/streaming.md.

// prepareModel passes on the result of opening a lazy model, which it loads unless the trainer accepts it.
func (t *task) prepareModel(model *tensor.Model, err error) (*tensor.Model, error) {
	if _, acceptsLazyModels := t.config.Trainer.(trainer.LazyModelReader); err != nil || acceptsLazyModels {
		return model, err
	}
	return model.Load()
}

func (d *Daemon) openFile(path string) (*vfs.Reader, error) {
	return (&vfs.SharedFiles{FS: d.config.FS}).Open(path)
}

// openModelFile returns the model in the safetensors file at path, for the trainer. The caller closes it.
func (t *task) openModelFile(path string) (*tensor.Model, error) {
	file, err := t.openFile(path)
	if err != nil {
		return nil, err
	}
	model, err := tensor.OpenModel(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	model.SetCloser(file)
	return t.prepareModel(model, nil)
}

// hashModel returns the hash of the canonical file of model.
func hashModel(model *tensor.Model) (protocol.Hash, error) {
	hasher := sha256.New()
	err := model.WriteFile(hasher)
	return protocol.Hash(hasher.Sum(nil)), err
}

// writeModel atomically replaces the file at path with that of model, unless that lacks expectedHash.
func (d *Daemon) writeModel(path string, model *tensor.Model, expectedHash protocol.Hash) error {
	return vfs.WriteAtomic(d.config.FS, path, func(file io.Writer) error {
		hasher := sha256.New()
		writer := bufio.NewWriter(io.MultiWriter(file, hasher))
		err := cmp.Or(model.WriteFile(writer), writer.Flush())
		return cmp.Or(err, protocol.CheckHash("model", protocol.Hash(hasher.Sum(nil)), expectedHash))
	})
}

// openIntactModel is openModelFile for a file with expectedHash. It returns nil for any other.
func (t *task) openIntactModel(path string, expectedHash protocol.Hash) *tensor.Model {
	if expectedHash == (protocol.Hash{}) || t.hashFile(path) != expectedHash {
		return nil
	}
	model, _ := t.openModelFile(path) // An unreadable file is like a damaged one.
	return model
}

// tryTraining runs the trainer and discards its model.
func (t *task) tryTraining(ctx context.Context, request *trainer.Request) error {
	result, err := t.config.Trainer.Train(ctx, request)
	if err == nil {
		result.Model.Close()
	}
	return err
}
