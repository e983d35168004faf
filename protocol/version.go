package protocol

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"sync"
)

// Protocol versions. A network runs the one in State.Version.
const (
	Version1 = 1
	Version2 = 2
	Version3 = 3
	Version4 = 4
	Version5 = 5
	// LatestVersion is the version of a new network, and the newest that this release supports.
	LatestVersion = Version5
)

// ReceiptVersion is the format version of a Receipt, whatever the protocol version of its header.
const ReceiptVersion = 1

// FormatRelease returns the first release that supports version. The protocol and every file
// format take the number of the release that introduces them, so a binary can name a later release.
func FormatRelease(version uint64) string { return fmt.Sprintf("0.%d", version) }

// CheckVersion returns an error with code CodeUnsupportedVersion unless version is 1 to latestVersion.
func CheckVersion(formatName string, version, latestVersion uint64) error {
	switch {
	case version == 0:
		return Errorf(CodeUnsupportedVersion, "%s has format version 0, but this release supports version %d", formatName, latestVersion)
	case version > latestVersion:
		return newerVersionError{Errorf(CodeUnsupportedVersion, "%s has format version %d, but this release supports version %d; install fedledger %s or later",
			formatName, version, latestVersion, FormatRelease(version)), version}
	default:
		return nil
	}
}

// CheckEncodedVersion refuses data, an array of fewer than 24 fields that starts with its version,
// if that is above latestVersion. The layout of the other fields does not matter.
func CheckEncodedVersion(formatName string, data []byte, latestVersion uint64) error {
	var version uint64
	if _, err := decodingMode.UnmarshalFirst(data[min(1, len(data)):], &version); err == nil && version > latestVersion {
		return CheckVersion(formatName, version, latestVersion)
	}
	return nil
}

type newerVersionError struct {
	error
	version uint64
}

func (e newerVersionError) Unwrap() error { return e.error }

// GetNewerVersion returns the version of a later release that caused err, or 0.
func GetNewerVersion(err error) uint64 {
	newer, _ := errors.AsType[newerVersionError](err)
	return newer.version
}

// versioned is a format whose first field is its version.
type versioned interface{ getLatestVersion() uint64 }

func (State) getLatestVersion() uint64    { return LatestVersion }
func (Manifest) getLatestVersion() uint64 { return LatestVersion }
func (Summary) getLatestVersion() uint64  { return LatestVersion }
func (Proposal) getLatestVersion() uint64 { return LatestVersion }
func (Receipt) getLatestVersion() uint64  { return ReceiptVersion }

// CheckFieldVersions returns an error if value sets a field that a protocol version after
// version introduced. The struct tag `version:"N"` marks such a field. A sliced
// Encoding in a marked field needs version 3, and a Schema above maxVersion4ParameterCount version 5.
func CheckFieldVersions(name string, value any, version uint64) error {
	if version >= LatestVersion {
		return nil
	}
	if required := getRequiredVersion(reflect.ValueOf(value)); required > version {
		return Errorf(CodeUnsupportedVersion, "%s needs protocol version %d, but the network runs version %d", name, required, version)
	}
	return nil
}

func getRequiredVersion(value reflect.Value) (required uint64) {
	switch value.Kind() {
	case reflect.String:
		if value.Type() == reflect.TypeFor[Encoding]() && Encoding(value.String()).GetSliceCount() > 1 {
			return Version3
		}
	case reflect.Pointer:
		return getRequiredVersion(value.Elem())
	case reflect.Slice, reflect.Array:
		if len(listVersionedFields(value.Type())) > 0 {
			for index := range value.Len() {
				required = max(required, getRequiredVersion(value.Index(index)))
			}
		}
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[Schema]() && value.Interface().(Schema).exceedsVersion4Limit() {
			required = Version5
		}
		for _, field := range listVersionedFields(value.Type()) {
			if member := value.Field(field.index); !member.IsZero() {
				required = max(required, field.version, getRequiredVersion(member))
			}
		}
	}
	return required
}

// versionedField is a struct field that has a version tag or contains a field with one.
type versionedField struct {
	index   int
	version uint64
}

var versionedFieldCache sync.Map

// listVersionedFields returns the versioned fields of valueType, or of its element type.
func listVersionedFields(valueType reflect.Type) (fields []versionedField) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return listVersionedFields(valueType.Elem())
	case reflect.Struct:
		if cached, isCached := versionedFieldCache.Load(valueType); isCached {
			return cached.([]versionedField)
		}
		for field := range valueType.Fields() {
			version, _ := strconv.ParseUint(field.Tag.Get("version"), 10, 64) // No tag yields 0.
			if version > 0 || len(listVersionedFields(field.Type)) > 0 {
				fields = append(fields, versionedField{field.Index[0], version})
			}
		}
		versionedFieldCache.Store(valueType, fields)
	}
	return fields
}

// UnmarshalCBOR implements cbor.Unmarshaler. Every head, block and receipt holds a header, and
// thereby names the release that it needs.
func (h *Header) UnmarshalCBOR(data []byte) error {
	type plainHeader Header
	if err := CheckEncodedVersion("header", data, LatestVersion); err != nil {
		return err
	}
	return decodingMode.Unmarshal(data, (*plainHeader)(h))
}
