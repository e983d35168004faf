package unit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// fileVersion is the format version of the state file and of the pending update.
const fileVersion = 1

const (
	pinnedModelFileName  = "pinned.backup.safetensors"
	pendingFileName      = "pending.bin"
	modelFileName        = "model.safetensors"
	receiptDirectoryName = "receipts"
	receiptSuffix        = ".json"
)

// directory is the data directory of a unit. It implements client.Storage.
type directory struct {
	fs   vfs.FS
	path string
}

func (d *directory) GetPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *directory) ReadFile(name string) ([]byte, error) {
	if name == pendingFileName {
		return d.readLimitedFile(name, maxPendingSize)
	}
	return d.readLimitedFile(name, client.MaxStateSize)
}

func (d *directory) readLimitedFile(name string, maxSize int64) ([]byte, error) {
	return durable.ReadFile(vfs.ToDurable(d.fs), d.GetPath(name), maxSize)
}

func (d *directory) WriteFile(name string, data []byte) error {
	return vfs.WriteFileAtomic(d.fs, d.GetPath(name), data)
}

func (d *directory) writeJSON(name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return d.WriteFile(name, append(data, '\n'))
}

type pendingHeader struct {
	_        struct{} `cbor:",toarray"`
	Version  uint64
	Envelope protocol.SignedEnvelope
}

func (d *directory) writePendingUpdate(update *client.Update) error {
	return vfs.WriteAtomic(d.fs, d.GetPath(pendingFileName), func(writer io.Writer) error {
		header := protocol.AppendFrame(nil, protocol.Encode(&pendingHeader{Version: fileVersion, Envelope: update.Envelope}))
		_, err := io.Copy(writer, io.MultiReader(bytes.NewReader(header), io.NewSectionReader(update.Blob, 0, update.Size)))
		return err
	})
}

// parsePendingUpdate checks the signature and the hash, because an SD card may corrupt a file.
func parsePendingUpdate(networkID protocol.Hash, data []byte) (*client.Update, error) {
	reader := bytes.NewReader(data)
	frame, err := protocol.ReadFrame(reader, maxEnvelopeSize)
	if err != nil {
		return nil, err
	}
	header, err := protocol.Decode[pendingHeader](frame)
	if err != nil && cbor.Wellformed(frame) != nil { // No release writes that, whatever its first bytes say.
		return nil, protocol.Errorf(protocol.CodeMalformed, "%s: %v", pendingFileName, err)
	} else if err != nil {
		return nil, cmp.Or(protocol.CheckEncodedVersion(pendingFileName, frame, fileVersion), err)
	}
	// An update that verifies is usable whatever its version, which may be a flipped bit.
	versionErr := protocol.CheckVersion(pendingFileName, header.Version, fileVersion)
	if err := header.Envelope.Verify(networkID); err != nil {
		return nil, cmp.Or(versionErr, err)
	}
	blob := data[len(data)-reader.Len():]
	if hash, expected := protocol.HashBytes(blob), header.Envelope.Envelope.Blob; hash != expected {
		return nil, cmp.Or[error](versionErr, protocol.Errorf(protocol.CodeHashMismatch, "blob has hash %s, expected %s", hash, expected))
	}
	return &client.Update{Envelope: header.Envelope, Blob: bytes.NewReader(blob), Size: int64(len(blob))}, nil
}

// checkPendingVersion refuses the pending update of another release, which would otherwise be
// discarded as corrupt.
func (d *directory) checkPendingVersion(networkID protocol.Hash) error {
	data, err := d.ReadFile(pendingFileName)
	if err == nil {
		_, err = parsePendingUpdate(networkID, data)
	}
	if protocol.GetErrorCode(err) == protocol.CodeUnsupportedVersion {
		return err
	}
	return nil
}

// removePendingUpdate needs no fsync: submitting a finished update again has the same outcome.
func (d *directory) removePendingUpdate() error { return d.fs.Remove(d.GetPath(pendingFileName)) }

func (d *directory) getReceiptName(round uint64) string {
	return d.fs.PathJoin(receiptDirectoryName, strconv.FormatUint(round, 10)+receiptSuffix)
}

func (d *directory) hasReceipt(round uint64) bool {
	_, err := d.fs.Stat(d.GetPath(d.getReceiptName(round)))
	return err == nil
}

// listReceiptRounds returns the rounds of the saved receipts in ascending order.
func (d *directory) listReceiptRounds() ([]uint64, error) {
	names, err := d.fs.List(d.GetPath(receiptDirectoryName))
	var rounds []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, receiptSuffix)
		if round, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return rounds, err
}

// writeReceipt saves receipt and deletes the oldest ones beyond maxSavedReceipts.
func (d *directory) writeReceipt(receipt *protocol.Receipt) error {
	if err := vfs.MakeDirectory(d.fs, d.GetPath(receiptDirectoryName)); err != nil {
		return err
	}
	if err := d.writeJSON(d.getReceiptName(receipt.Certificate.Envelope.Envelope.Round), receipt); err != nil {
		return err
	}
	rounds, err := d.listReceiptRounds()
	for _, round := range rounds[:max(0, len(rounds)-maxSavedReceipts)] {
		err = errors.Join(err, d.fs.Remove(d.GetPath(d.getReceiptName(round))))
	}
	return err
}

// Status is what the directory of a unit records.
type Status struct {
	Usage Usage          `json:"usage"`
	Model InstalledModel `json:"model"`
	// LastReceiptPath is empty if the unit has no receipt.
	LastReceiptPath string `json:"last_receipt_path"`
}

// ReadInstalledModel returns the model of the unit in the directory at path, and the hash of its
// configuration. modelPath is Config.ModelPath. The model is nil if it is missing or damaged.
func ReadInstalledModel(fileSystem vfs.FS, path, modelPath string) (*tensor.Model, protocol.Hash) {
	files := &directory{fs: fileSystem, path: path}
	stored, _, stateErr := files.readState()
	data, readErr := vfs.ReadFile(fileSystem, cmp.Or(modelPath, files.GetPath(modelFileName)))
	model, parseErr := tensor.Parse(data)
	if errors.Join(stateErr, readErr, parseErr) != nil {
		return nil, protocol.Hash{}
	}
	return model, stored.Model.Config
}

// ReadStatus reads the directory of a unit, which may be running or may never have run.
func ReadStatus(fileSystem vfs.FS, path string) (*Status, error) {
	files := &directory{fs: fileSystem, path: path}
	stored, _, err := files.readState()
	if err != nil {
		return nil, err
	}
	status := &Status{Usage: stored.Usage, Model: stored.Model}
	rounds, err := files.listReceiptRounds()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(rounds) > 0 {
		status.LastReceiptPath = files.GetPath(files.getReceiptName(rounds[len(rounds)-1]))
	}
	return status, nil
}

// readOnlyDirectory is a client.Storage that never changes the files of a unit.
type readOnlyDirectory struct{ directory }

// NewReadOnlyStorage lets a client start from the checkpoint, and so from the depot addresses, of the
// unit in the directory at path, which may be running.
func NewReadOnlyStorage(fileSystem vfs.FS, path string) client.Storage {
	return &readOnlyDirectory{directory{fs: fileSystem, path: path}}
}

func (*readOnlyDirectory) WriteFile(name string, _ []byte) error {
	if strings.HasPrefix(name, "checkpoint.") {
		return nil
	}
	return errors.New("only the daemon writes to the directory of a unit")
}
