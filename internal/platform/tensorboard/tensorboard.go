// Package tensorboard encodes scalars in the event files of TensorBoard. Such a file is a sequence of TFRecords, each
// with a message of the type tensorflow.Event. The package performs no I/O.
package tensorboard

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of the messages Event, SessionLog, Summary and Summary.Value, and the status SessionLog.START.
const (
	eventWallTime, eventStep, eventFileVersion, eventSummary, eventSessionLog = 1, 2, 3, 5, 7
	sessionLogStatus, sessionStart                                            = 1, 1
	summaryValue, valueTag, valueSimple                                       = 1, 1, 2
)

// FormatFileName returns the name of a file that is created at now. TensorBoard reads the files of a directory in the
// order of their names.
func FormatFileName(now time.Time) string {
	return fmt.Sprintf("events.out.tfevents.%d.%09d.fedledger", now.Unix(), now.Nanosecond())
}

// EncodeHeader returns the start of a file, which replaces the steps from firstStep on of the earlier files.
func EncodeHeader(now time.Time, firstStep uint64) []byte {
	status := protowire.AppendVarint(protowire.AppendTag(nil, sessionLogStatus, protowire.VarintType), sessionStart)
	return slices.Concat(encodeEvent(now, 0, eventFileVersion, []byte("brain.Event:2")),
		encodeEvent(now, firstStep, eventSessionLog, status))
}

// EncodeScalar returns the record of one value.
func EncodeScalar(wallTime time.Time, step uint64, tag string, value float32) []byte {
	scalar := protowire.AppendTag(appendField(nil, valueTag, []byte(tag)), valueSimple, protowire.Fixed32Type)
	scalar = protowire.AppendFixed32(scalar, math.Float32bits(value))
	return encodeEvent(wallTime, step, eventSummary, appendField(nil, summaryValue, scalar))
}

func encodeEvent(wallTime time.Time, step uint64, field protowire.Number, content []byte) []byte {
	event := protowire.AppendTag(nil, eventWallTime, protowire.Fixed64Type)
	event = protowire.AppendFixed64(event, math.Float64bits(float64(wallTime.UnixMilli())/1000))
	event = protowire.AppendVarint(protowire.AppendTag(event, eventStep, protowire.VarintType), step)
	event = appendField(event, field, content)
	length := binary.LittleEndian.AppendUint64(nil, uint64(len(event)))
	return slices.Concat(appendChecksum(length), appendChecksum(event))
}

func appendField(message []byte, field protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), content)
}

// appendChecksum appends the masked CRC-32C of the TFRecord format.
func appendChecksum(data []byte) []byte {
	checksum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return binary.LittleEndian.AppendUint32(data, bits.RotateLeft32(checksum, -15)+0xa282ead8)
}
