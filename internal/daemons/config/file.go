// Package config reads and writes the TOML files of the three daemons.
//
// The structs Validator, Store and Unit are the configuration reference: the comment tag
// of each field documents its key, and Write copies that text into the file. Start from
// NewValidator, NewStore or NewUnit, which hold the defaults:
//
//	settings := config.NewStore()
//	err := config.Load("store.toml", settings)
//
// A relative path in a file is relative to the directory of that file.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// File is the configuration of one daemon.
type File interface {
	// Validate returns an error that names each invalid key or unsafe combination.
	Validate() error
	// resolvePaths makes every relative path relative to directory.
	resolvePaths(directory string)
}

// Load overwrites the defaults in settings with the file at path, resolves relative
// paths and validates the result.
func Load(path string, settings File) error {
	if err := DecodeFile(path, settings); err != nil {
		return err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	settings.resolvePaths(directory)
	if err := settings.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeFile is Decode for the file at path, of at most MaxFileSize bytes.
func DecodeFile(path string, destination any) error {
	data, err := durable.ReadFile(durable.OS, path, MaxFileSize)
	if err != nil {
		return err
	}
	return Decode(path, data, destination)
}

// Decode parses TOML data into destination. An unknown key is an error, and each error
// states fileName, the line and the key.
func Decode(fileName string, data []byte, destination any) error {
	const byteOrderMark = "\uFEFF"
	reader := bytes.NewReader(bytes.TrimPrefix(data, []byte(byteOrderMark)))
	err := toml.NewDecoder(reader).DisallowUnknownFields().Decode(destination)
	var header struct{ Version uint64 }
	if err != nil && toml.Unmarshal(bytes.TrimPrefix(data, []byte(byteOrderMark)), &header) == nil && header.Version > protocol.LatestVersion {
		return protocol.CheckVersion(fileName, header.Version, protocol.LatestVersion)
	}
	if unknownKeys, hasUnknownKeys := errors.AsType[*toml.StrictMissingError](err); hasUnknownKeys {
		var errs []error
		for index := range min(len(unknownKeys.Errors), maxReportedKeys) {
			errs = append(errs, formatDecodeError(fileName, &unknownKeys.Errors[index], "unknown key"))
		}
		return errors.Join(errs...)
	}
	if decodeError, isDecodeError := errors.AsType[*toml.DecodeError](err); isDecodeError {
		return formatDecodeError(fileName, decodeError, strings.TrimPrefix(decodeError.Error(), "toml: "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", fileName, err)
	}
	var table map[string]any
	_ = toml.Unmarshal(bytes.TrimPrefix(data, []byte(byteOrderMark)), &table) // The syntax is valid.
	return checkLocalPaths(fileName+": ", table)
}

// checkLocalPaths refuses a URL as the value of each key of table whose name ends in "_file" or "_directory".
func checkLocalPaths(prefix string, table map[string]any) (err error) {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		switch value := table[key].(type) {
		case map[string]any:
			err = errors.Join(err, checkLocalPaths(prefix+key+".", value))
		case string:
			if strings.HasSuffix(key, "_file") || strings.HasSuffix(key, "_directory") {
				err = errors.Join(err, durable.CheckLocalPath(prefix+key, value))
			}
		}
	}
	return err
}

func formatDecodeError(fileName string, decodeError *toml.DecodeError, message string) error {
	line, _ := decodeError.Position()
	if key := decodeError.Key(); len(key) > 0 {
		message = fmt.Sprintf("%.100s: %s", strings.Join(key, "."), message)
	}
	return fmt.Errorf("%s:%d: %.400s", fileName, line, message)
}

// Format validates settings and returns its file, with a comment above each key.
func Format(settings File) ([]byte, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	data, err := toml.Marshal(settings)
	if err != nil {
		return nil, err
	}
	var spaced []byte
	isInComment := true
	for line := range bytes.Lines(data) {
		isComment := line[0] == '#'
		if isComment && !isInComment && !bytes.HasSuffix(spaced, []byte("\n\n")) {
			spaced = append(spaced, '\n')
		}
		spaced, isInComment = append(spaced, line...), isComment
	}
	return spaced, nil
}

// Write creates or replaces the file at path with the result of Format.
func Write(path string, settings File) error {
	data, err := Format(settings)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return durable.WriteFile(durable.OS, path, data)
}

// ResolvePaths joins directory with each path that is neither empty nor absolute.
func ResolvePaths(directory string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}
