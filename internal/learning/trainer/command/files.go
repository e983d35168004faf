package command

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

func writeModel(path string, model *tensor.Model) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	return cmp.Or(model.WriteFile(writer), writer.Flush(), file.Close())
}

// readTrainedModel returns a lazy model if base is one. That keeps the file open after its removal.
func readTrainedModel(path string, base *tensor.Model) (*tensor.Model, error) {
	maxSize := getMaxTrainedModelSize(tensor.ComputeFileLayout(base.ListSpecs(), base.FrozenBase).Size)
	if base.FrozenBase != (protocol.Hash{}) { // A trainer may write the complete checkpoint, also in wider dtypes.
		maxSize = math.MaxInt64
	}
	file, size, err := openOutputFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	model, err := tensor.OpenTrained(io.NewSectionReader(file, 0, size), base)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if model.SetCloser(file); base.IsLazy() {
		return model, nil
	}
	return model.Load()
}

func openOutputFile(path string, maxSize int64) (file *os.File, size int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil, 0, fmt.Errorf("%s is not a regular file of at most %d bytes", path, maxSize)
	}
	file, err = os.Open(path)
	return file, info.Size(), err
}

func readOutputFile(path string, maxSize int64) ([]byte, error) {
	file, size, err := openOutputFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}
