package cli

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// readLimitedFile returns the content of a file named by the user. A file that is
// unreadable or larger than maxSize is a usage error.
func readLimitedFile(path string, maxSize int64) ([]byte, error) {
	data, err := durable.ReadFile(durable.OS, path, maxSize)
	return data, markUsageError(err)
}

// readJSONFile decodes the file at path and refuses unknown fields.
func readJSONFile[T any](path string, maxSize int64) (*T, error) {
	data, err := readLimitedFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := protocol.DecodeJSON(data, value); err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	return value, nil
}

// formatJSONFile returns the indented JSON of a protocol value with finite numbers.
func formatJSONFile(value any) []byte {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

// checkAbsent returns a usage error if one of paths exists.
func checkAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return newUsageError("%s already exists or is not accessible", path)
		}
	}
	return nil
}

// createFile durably writes a file that must not exist, so that no command discards
// collected signatures.
func createFile(path string, data []byte) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	return replaceFile(path, data)
}

func replaceFile(path string, data []byte) error { return durable.WriteFile(durable.OS, path, data) }

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	markRequired(command, name)
}

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not registered.
		}
	}
}
