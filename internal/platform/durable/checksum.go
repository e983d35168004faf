package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"

	"github.com/ciderlane/fedledger/protocol"
)

const checksumPrefix = `,"checksum":"`

// IsResourceError reports whether err means that the process or the kernel lacks descriptors or
// memory. Such an error says nothing about the file.
func IsResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) ||
		errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.EAGAIN)
}

// IsDamage reports whether err, from reading and parsing a state file, means that its content is
// lost. A missing or forbidden file, or one of another release, is not damaged.
func IsDamage(err error) bool {
	return err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) && !IsResourceError(err) &&
		protocol.GetErrorCode(err) != protocol.CodeUnsupportedVersion
}

// FormatChecksummedJSON encodes the struct value, with a last field "checksum" that holds the
// CRC-32 of the preceding bytes.
func FormatChecksummedJSON(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return appendChecksum(data[:len(data)-1]), nil
}

func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(nil, "%s%s%08x\"}\n", fields, checksumPrefix, crc32.ChecksumIEEE(fields))
}

// ParseChecksummedJSON decodes the result of FormatChecksummedJSON, whose field "version" must be at
// most latestVersion. The checksum, which release 0.1.0 omitted, distinguishes a flipped bit from the
// version of another release.
func ParseChecksummedJSON(fileName string, data []byte, latestVersion uint64, value any) error {
	if index := bytes.LastIndex(data, []byte(checksumPrefix)); index >= 0 && !bytes.Equal(data, appendChecksum(data[:index])) {
		return fmt.Errorf("%s does not match its checksum", fileName)
	}
	var header struct {
		Version uint64 `json:"version"`
	}
	if json.Unmarshal(data, &header) != nil || header.Version == 0 {
		return fmt.Errorf("%s is not a JSON object with a version", fileName)
	}
	if err := protocol.CheckVersion(fileName, header.Version, latestVersion); err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", fileName, err)
	}
	return nil
}
