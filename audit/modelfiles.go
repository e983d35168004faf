package audit

import (
	"context"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// modelFileNames names the files of a model version in the order of listModelHashes.
var modelFileNames = [...]string{"model", "8-bit copy", "optimizer state"}

func listModelHashes(hashes protocol.ModelHashes) [len(modelFileNames)]protocol.Hash {
	return [...]protocol.Hash{hashes.Model, hashes.Quantized, hashes.Optimizer}
}

// modelFile is open content. The zero value has none.
type modelFile struct {
	tensor.Content
	closer io.Closer
}

func (f modelFile) closeFile() {
	if f.closer != nil {
		_ = f.closer.Close() // Nothing needs its content afterwards.
	}
}

// modelVersion holds the open files of a model version, in the order of listModelHashes.
type modelVersion struct {
	hashes protocol.ModelHashes
	files  [len(modelFileNames)]modelFile
}

func (m *modelVersion) getVersion() *aggregate.Version {
	return &aggregate.Version{Model: m.files[0], Quantized: m.files[1], Optimizer: m.files[2], Hashes: m.hashes}
}

// closeFiles accepts a nil version.
func (m *modelVersion) closeFiles() {
	for index := 0; m != nil && index < len(m.files); index++ {
		m.files[index].closeFile()
	}
}

// computeNextModel returns the result of round, in scratch files.
func computeNextModel(round *replayedStep, base *modelVersion, sum *aggregate.Sum) (_ *modelVersion, err error) {
	schema, included := &round.config.Schema, round.manifest.ListIncludedUpdates()
	modelSize, quantizedSize, _ := aggregate.GetFileSizes(schema)
	optimizerSize := aggregate.GetOptimizerSize(schema,
		aggregate.HasNextSecondMoments(round.config, &base.hashes, included))
	result, outputs := &modelVersion{}, [len(modelFileNames)]durable.Scratch{}
	for index, size := range []int{modelSize, quantizedSize, optimizerSize} {
		if outputs[index], err = durable.CreateScratch("", size); err != nil {
			result.closeFiles()
			return nil, err
		}
		result.files[index] = modelFile{io.NewSectionReader(outputs[index], 0, int64(size)), outputs[index]}
	}
	result.hashes, err = aggregate.WriteNextModel(round.config, round.manifest.Round, base.getVersion(), sum,
		included, aggregate.Outputs{Model: outputs[0], Quantized: outputs[1], Optimizer: outputs[2]})
	if err != nil {
		result.closeFiles()
		return nil, err
	}
	return result, nil
}

// fetchModel downloads the three files with hashes. template holds their other properties. The caller closes
// the result, which has no content unless isKept.
func (s *source) fetchModel(
	ctx context.Context, at location, hashes protocol.ModelHashes, template client.ModelFile, isKept bool,
) (*modelVersion, error) {
	version, fileHashes := &modelVersion{hashes: hashes}, listModelHashes(hashes)
	err := parallel.ForEach(ctx, len(fileHashes), len(fileHashes), func(ctx context.Context, index int) (err error) {
		file := template
		file.Hash = fileHashes[index]
		version.files[index], err = s.fetchModelFile(ctx, file, isKept)
		return at.wrapFetchError(fmt.Sprint(modelFileNames[index], " ", file.Hash), err)
	})
	if err != nil {
		version.closeFiles()
		return nil, err
	}
	return version, nil
}

// checkModelIsServed is fetchModel for a caller that needs no content.
func (s *source) checkModelIsServed(
	ctx context.Context, at location, hashes protocol.ModelHashes, template client.ModelFile,
) error {
	_, err := s.fetchModel(ctx, at, hashes, template, false)
	return err
}

// fetchModelFile verifies file and writes it to the archive. It returns its content if isKept.
func (s *source) fetchModelFile(ctx context.Context, file client.ModelFile, isKept bool) (result modelFile, err error) {
	if !isKept && s.archive == nil {
		_, err := s.task.DownloadModel(ctx, file, nil)
		return result, err
	}
	defer func() {
		if err != nil || !isKept {
			result.closeFile()
			result = modelFile{}
		}
	}()
	config, err := s.client.GetConfig(ctx, file.Config)
	if err != nil {
		return result, err
	}
	modelSize, quantizedSize, optimizerSize := aggregate.GetFileSizes(&config.Schema)
	maxSize := max(modelSize, quantizedSize, optimizerSize)
	scratch, err := durable.CreateScratch("", maxSize)
	if err != nil {
		return result, err
	}
	path := httpapi.FormatModelPath(file.Hash)
	size, isArchived := s.archive.copyExisting(path, file.Hash, maxSize, io.NewOffsetWriter(scratch, 0))
	if !isArchived {
		size, err = s.task.DownloadModel(ctx, file, scratch)
	}
	if result = (modelFile{io.NewSectionReader(scratch, 0, size), scratch}); err != nil || isArchived {
		return result, err
	}
	return result, s.archive.writeModel(file.Hash, result)
}

// recordModel is recordFile for the files of a recomputed model.
func (s *source) recordModel(ctx context.Context, at location, version *modelVersion) error {
	for index, hash := range listModelHashes(version.hashes) {
		var err error
		if file := version.files[index]; s.isArchive {
			_, err = s.client.Fetch(ctx, httpapi.FormatModelPath(hash), file.Size(), func(body []byte) error {
				return protocol.CheckHash("file", protocol.HashBytes(body), hash)
			})
		}
		if err == nil {
			err = s.archive.writeModel(hash, version.files[index])
		}
		if err != nil {
			return at.wrapFetchError(modelFileNames[index], err)
		}
	}
	return nil
}

// writeModel durably writes the model file with hash.
func (w *archiveWriter) writeModel(hash protocol.Hash, content tensor.Content) error {
	if w == nil {
		return nil
	}
	return w.storage.WriteParts(httpapi.FormatModelPath(hash), content.Size(), func(file io.WriterAt) error {
		_, err := io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(content, 0, content.Size()))
		return err
	})
}
