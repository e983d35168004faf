// Package keyfile stores Ed25519 private keys as PKCS #8 PEM files, the format of
// "openssl genpkey -algorithm ed25519". Only the owner may read a key file, and no
// function replaces one.
//
// All functions are safe for concurrent use, also by several processes.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	pemBlockType = "PRIVATE KEY"
	// maxFileSize limits a key file, which has 119 bytes.
	maxFileSize = 4 << 10
	// forbiddenPermissions must be clear in the mode of a key file. Its group may read it, because
	// orchestrators mount a secret as root, with the group of the service.
	forbiddenPermissions = 0o037
)

// Write durably creates the key file at path with mode 0600. If path exists, it fails
// with an error that matches os.ErrExist.
func Write(path string, key *protocol.PrivateKey) error {
	if err := createFile(path, key); err != nil {
		return fmt.Errorf("create key file %s: %w", path, err)
	}
	return nil
}

func createFile(path string, key *protocol.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key.ToEd25519())
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(durable.OS, filepath.Dir(path)); err != nil {
		return err
	}
	if path, err = durable.ResolveLinks(path); err != nil {
		return err
	}
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+durable.TemporarySuffix) // Mode 0600.
	if err != nil {
		return err
	}
	err = errors.Join(pem.Encode(file, &pem.Block{Type: pemBlockType, Bytes: encoded}), file.Sync(), file.Close())
	if err == nil {
		// Unlike a rename, a link fails if path exists.
		if err = os.Link(file.Name(), path); errors.Is(err, os.ErrExist) {
			err = os.ErrExist
		}
	}
	return errors.Join(err, os.Remove(file.Name()), durable.SyncDirectory(durable.OS, directory))
}

// Read returns the key in the file at path. It refuses a file that its group can change, or that
// other users can access.
func Read(path string) (*protocol.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	data, err := durable.ReadFile(durable.OS, path, maxFileSize)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	key, err := parseKey(data)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	if mode := info.Mode().Perm(); mode&forbiddenPermissions != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, expected at most 0640; run chmod 600 on it", path, mode)
	}
	return key, nil
}

// ReadOrGenerate returns the key at path, and first creates a random one if the file
// does not exist.
func ReadOrGenerate(path string) (*protocol.PrivateKey, error) {
	if key, err := Read(path); !errors.Is(err, os.ErrNotExist) {
		return key, err
	}
	if err := Write(path, protocol.GeneratePrivateKey()); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return Read(path)
}

func parseKey(data []byte) (*protocol.PrivateKey, error) {
	block, remainder := pem.Decode(data)
	if block == nil || block.Type != pemBlockType || len(bytes.TrimSpace(remainder)) > 0 {
		return nil, fmt.Errorf("expected exactly one PEM block of type %q", pemBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse PKCS #8: %w", err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("key has type %T, expected Ed25519", parsed)
	}
	return protocol.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), nil
}
