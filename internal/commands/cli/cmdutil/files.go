package cmdutil

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

// ReadLimitedFile returns the content of a file named by the user. A file that is
// unreadable or larger than maxSize is a usage error.
func ReadLimitedFile(path string, maxSize int64) ([]byte, error) {
	data, err := durable.ReadFile(durable.OS, path, maxSize)
	return data, MarkUsageError(err)
}

// ReadJSONFile decodes the file at path and refuses unknown fields.
func ReadJSONFile[T any](path string, maxSize int64) (*T, error) {
	data, err := ReadLimitedFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := protocol.DecodeJSON(data, value); err != nil {
		return nil, NewUsageError("%s: %w", path, err)
	}
	return value, nil
}

// FormatJSONFile returns the indented JSON of a protocol value with finite numbers.
func FormatJSONFile(value any) []byte {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

// CheckAbsent returns a usage error if one of paths exists.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return NewUsageError("%s already exists or is not accessible", path)
		}
	}
	return nil
}

// CreateFile durably writes a file that must not exist, so that no command discards
// collected signatures.
func CreateFile(path string, data []byte) error {
	if err := CheckAbsent(path); err != nil {
		return err
	}
	return ReplaceFile(path, data)
}

func ReplaceFile(path string, data []byte) error { return durable.WriteFile(durable.OS, path, data) }

func AddRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	MarkRequired(command, name)
}

func MarkRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not registered.
		}
	}
}

func ReadKeyFile(path string) (*protocol.PrivateKey, error) {
	key, err := keyfile.Read(path)
	return key, MarkUsageError(err)
}
