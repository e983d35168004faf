// Command patchsizes prints the download sizes of the copies that simulate.py wrote, with the product's encoder.
//
// Usage: patchsizes COPY_DIRECTORY ROUND...
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// With sampleFraction of the units in each round, candidates are releaseInterval rounds apart.
const sampleFraction, releaseInterval = 0.1, 72

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: patchsizes COPY_DIRECTORY ROUND...")
	}
	schema := &protocol.Schema{Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}}}
	schema.Groups[0].Encoding = protocol.EncodingRotated1Bit
	for field := range strings.FieldsSeq(string(readFile("tensor_sizes"))) {
		schema.Tensors = append(schema.Tensors, protocol.TensorSpec{DataType: protocol.DataTypeF32, Shape: []uint32{uint32(requireValue(strconv.Atoi(field)))}})
	}
	for _, argument := range os.Args[2:] {
		round := requireValue(strconv.Atoi(argument))
		fmt.Printf("round %d: mean patch of %.0f bytes between 8-bit copies and %.0f between dithered copies; candidate of %d bytes\n", round,
			computeMeanPatchSize(schema, round, protocol.PlainCopy), computeMeanPatchSize(schema, round, 1),
			computePatchSize(schema, max(round-releaseInterval, 1), round, protocol.PlainCopy))
	}
}

// computeMeanPatchSize averages over the age of a unit's copy. Units with no later copy have that of round 1.
func computeMeanPatchSize(schema *protocol.Schema, round int, variant protocol.CopyVariant) (meanSize float64) {
	remainingFraction := 1.0
	for baseRound := round - 1; baseRound > 1; baseRound-- {
		meanSize += sampleFraction * remainingFraction * float64(computePatchSize(schema, baseRound, round, variant))
		remainingFraction *= 1 - sampleFraction
	}
	return meanSize + remainingFraction*float64(computePatchSize(schema, 1, round, variant))
}

func computePatchSize(schema *protocol.Schema, baseRound, round int, variant protocol.CopyVariant) int {
	readCopy := func(round int) []byte {
		content := readFile(strconv.Itoa(round))
		return aggregate.DeriveCopy(schema, content, protocol.HashBytes(content), variant)
	}
	base, target := requireValue(patch.NewBase(schema, protocol.Hash{}, readCopy(baseRound))), readCopy(round)
	chain := requireValue(protocol.ComputeSegmentChain(bytes.NewReader(target), len(target)))
	return len(slices.Concat(requireValue(base.EncodeRecords(target, chain))...))
}

func readFile(name string) []byte { return requireValue(os.ReadFile(filepath.Join(os.Args[1], name))) }

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
