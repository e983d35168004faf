package aggregate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// byteRange locates a tile in one file. It is empty if the file lacks the tile.
type byteRange struct{ offset, size int }

// modelTile is a range of the elements of one tensor, from the start of a block.
type modelTile struct {
	tensorIndex, start, count   int
	model, quantized, optimizer byteRange
	// isRepeated marks the second visit of a range, which the model file already has.
	isRepeated bool
}

// listModelTiles returns tiles whose ranges ascend in every file. The model file starts with the I64
// tensors, while the copy has them in schema order, so each of their ranges has two tiles.
func listModelTiles(schema *protocol.Schema, layout *tensor.FileLayout, stateElementSize int) []modelTile {
	var integerTiles, tiles []modelTile
	quantizedOffset, optimizerOffset := prefixSize, prefixSize
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		elementCount, elementSize := spec.CountElements(), tensor.GetElementSize(spec)
		for start := 0; start < elementCount; start += tileLength {
			tile := modelTile{tensorIndex: index, start: start, count: min(tileLength, elementCount-start)}
			tile.model = byteRange{layout.Offsets[index] + start*elementSize, tile.count * elementSize}
			if spec.DataType == protocol.DataTypeI64 {
				integerTiles, tile.isRepeated = append(integerTiles, tile), true
			}
			tile.quantized = byteRange{quantizedOffset, getQuantizedRangeSize(schema, spec, tile.count)}
			if hasMomentum(schema, spec) {
				tile.optimizer = byteRange{optimizerOffset, tile.count * stateElementSize}
			}
			quantizedOffset, optimizerOffset = quantizedOffset+tile.quantized.size, optimizerOffset+tile.optimizer.size
			tiles = append(tiles, tile)
		}
	}
	return append(integerTiles, tiles...)
}

// tileBuffers is the memory of one worker. It holds the content of a tile in each file.
type tileBuffers struct {
	model, optimizer []byte
	copies           [len(copyFormats)][]byte
	baseCopy         []byte
	steps            []int32
	elements         tensor.Tensor
}

// modelPass derives the files of one model version tile by tile, and writes and hashes them.
type modelPass struct {
	schema *protocol.Schema
	layout tensor.FileLayout
	// loadTile fills buffers.model and buffers.optimizer, which have the sizes of tile.
	loadTile func(tile *modelTile, buffers *tileBuffers) error
	// baseCopy supplies the stable scales. It is nil for an initial model.
	baseCopy io.ReaderAt
	// encodings holds, for each tensor, the encoding that determines its scales.
	encodings []protocol.Encoding
	// onChangedBlocks, unless nil, is called concurrently for tiles whose blocks differ from baseCopy.
	onChangedBlocks   func(tensorIndex int)
	hasDitheredCopies bool
	hasSecondMoments  bool
}

func newModelPass(schema *protocol.Schema) *modelPass {
	pass := &modelPass{schema: schema, layout: tensor.ComputeFileLayout(schema.Tensors, schema.FrozenBase.GetHash())}
	pass.encodings = make([]protocol.Encoding, len(schema.Tensors))
	for index := range schema.Tensors {
		if groupIndex := schema.Tensors[index].Group; groupIndex != protocol.FrozenGroup {
			pass.encodings[index] = schema.Groups[groupIndex].Encoding
		}
	}
	return pass
}

// fileDigest is the state of the hashes of one file. Only a dithered copy has a checksum.
type fileDigest struct {
	hasher   hash.Hash
	checksum hash.Hash32
}

func newFileDigest(prefix []byte, checksum hash.Hash32) *fileDigest {
	digest := &fileDigest{sha256.New(), checksum}
	digest.addBytes(prefix)
	return digest
}

func (d *fileDigest) addBytes(data []byte) {
	if d.hasher.Write(data); d.checksum != nil {
		d.checksum.Write(data)
	}
}

// newStage returns the stage that adds the content of buffer.
func (d *fileDigest) newStage(buffer *[]byte) Stage {
	return func(int) error {
		d.addBytes(*buffer)
		return nil
	}
}

func (d *fileDigest) getHash() protocol.Hash { return protocol.Hash(d.hasher.Sum(nil)) }

// writeFiles returns the hashes of the files, without a bound reduction. SHA-256 is sequential, so each
// file has an ordered stage of its own, and the hashes of different files proceed in parallel.
func (p *modelPass) writeFiles(scheduler Scheduler, outputs Outputs) (hashes protocol.ModelHashes, err error) {
	stateFormat, stateElementSize := getOptimizerFormat(p.hasSecondMoments)
	model, optimizer := newFileDigest(p.layout.Header, nil), newFileDigest(stateFormat.newPrefix(), nil)
	copies := []*fileDigest{newFileDigest(quantizedFormat.newPrefix(), nil)}
	for p.hasDitheredCopies && len(copies) < len(copyFormats) {
		copies = append(copies, newFileDigest(copyFormats[len(copies)].newPrefix(), crc32.NewIEEE()))
	}
	headers := tileBuffers{model: p.layout.Header, optimizer: stateFormat.newPrefix()}
	headers.copies[0] = quantizedFormat.newPrefix()
	if err := outputs.writeTile(&modelTile{}, &headers); err != nil {
		return hashes, err
	}
	tiles := listModelTiles(p.schema, &p.layout, stateElementSize)
	err = scheduler.processTiles(len(tiles), func() []Stage {
		buffers := &tileBuffers{}
		stages := []Stage{func(tileIndex int) error {
			if err := p.computeTile(&tiles[tileIndex], buffers); err != nil {
				return err
			}
			return outputs.writeTile(&tiles[tileIndex], buffers)
		}, model.newStage(&buffers.model), optimizer.newStage(&buffers.optimizer)}
		for variant, digest := range copies {
			stages = append(stages, digest.newStage(&buffers.copies[variant]))
		}
		return stages
	})
	if err != nil {
		return hashes, err
	}
	hashes.Model, hashes.Quantized, hashes.Optimizer = model.getHash(), copies[0].getHash(), optimizer.getHash()
	hashes.FrozenBase, hashes.HasSecondMoments = p.schema.FrozenBase.GetHash(), p.hasSecondMoments
	for index, digest := range copies[1:] {
		digest.addBytes(hashes.Quantized[:])
		digest.addBytes(binary.LittleEndian.AppendUint32(nil, digest.checksum.Sum32()))
		hashes.Dithered[index] = digest.getHash()
	}
	return hashes, nil
}

func (p *modelPass) computeTile(tile *modelTile, buffers *tileBuffers) error {
	spec, quantized := &p.schema.Tensors[tile.tensorIndex], resizeBuffer(&buffers.copies[0], tile.quantized.size)
	resizeBuffer(&buffers.model, tile.model.size)
	resizeBuffer(&buffers.optimizer, tile.optimizer.size)
	if err := p.loadTile(tile, buffers); err != nil {
		return err
	}
	if p.schema.IsExactInCopy(spec) {
		copy(quantized, buffers.model)
	} else if err := p.quantizeTile(tile, buffers); err != nil {
		return err
	}
	for variant := protocol.CopyVariant(1); p.hasDitheredCopies && variant <= protocol.DitheredCopyCount; variant++ {
		buffers.copies[variant] = append(buffers.copies[variant][:0], quantized...)
		ditherRange(p.schema, spec, buffers.copies[variant], tile.start/protocol.ChunkLength, variant)
	}
	if tile.isRepeated {
		buffers.model = buffers.model[:0]
	}
	return nil
}

func (p *modelPass) quantizeTile(tile *modelTile, buffers *tileBuffers) error {
	blocks := buffers.copies[0]
	if p.baseCopy == nil {
		clear(blocks)
	} else if err := tensor.ReadRange(p.baseCopy, blocks, tile.quantized.offset); err != nil {
		return err
	}
	if p.onChangedBlocks != nil {
		buffers.baseCopy = append(buffers.baseCopy[:0], blocks...)
	}
	quantizeBlocks(blocks, buffers.model, p.encodings[tile.tensorIndex])
	if p.onChangedBlocks != nil && !bytes.Equal(blocks, buffers.baseCopy) {
		p.onChangedBlocks(tile.tensorIndex)
	}
	return nil
}

func (o *Outputs) writeTile(tile *modelTile, buffers *tileBuffers) error {
	writeRange := func(output io.WriterAt, data []byte, offset int) (err error) {
		if output != nil && len(data) > 0 {
			_, err = output.WriteAt(data, int64(offset))
		}
		return err
	}
	return errors.Join(writeRange(o.Model, buffers.model, tile.model.offset),
		writeRange(o.Quantized, buffers.copies[0], tile.quantized.offset),
		writeRange(o.Optimizer, buffers.optimizer, tile.optimizer.offset))
}
