package unit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// keptModelFileName is a copy of an installed model that the stop keeps in place of the released one.
// Such a model can outlast its retention at the stores.
// keptRecordFileName holds its InstalledModel, which thereby outlasts the state files.
const keptModelFileName, keptRecordFileName = "model.backup.safetensors", "model.backup.json"

// readKeptRecord returns the record of the kept model, or the zero value if that is missing or damaged.
func (t *task) readKeptRecord() InstalledModel {
	var stored state
	data, err := t.files.readLimitedFile(keptRecordFileName, maxStateSize)
	if err != nil || durable.ParseChecksummedJSON(keptRecordFileName, data, fileVersion, &stored) != nil {
		return InstalledModel{}
	}
	return stored.Model
}

// backUpKeptModel ensures that keptModelFileName has the installed model, if that is intact.
func (t *task) backUpKeptModel() {
	if t.readKeptRecord() != t.state.Model {
		data, err := durable.FormatChecksummedJSON(&state{Version: fileVersion, Model: t.state.Model})
		if err == nil {
			err = t.files.WriteFile(keptRecordFileName, data)
		}
		if err != nil {
			t.logger.Warn("saving the record of the installed model failed", "error", err)
		}
	}
	expectedHash := t.state.Model.FileHash
	if t.hashFile(t.files.GetPath(keptModelFileName)) == expectedHash {
		return
	}
	if model := t.openIntactModel(t.config.ModelPath, expectedHash); model != nil {
		defer model.Close()
		if err := t.writeModel(t.files.GetPath(keptModelFileName), model, expectedHash); err != nil {
			t.logger.Warn("saving a copy of the installed model failed", "error", err)
		}
	}
}

// restoreKeptModel replaces the damaged file at ModelPath with the model of the record, and reports
// whether that model was available. With isComparable, a download that may succeed later is an error for up to
// maxPostponedRounds, because the release would otherwise be installed without a comparison.
func (t *task) restoreKeptModel(ctx context.Context, isComparable bool) (bool, error) {
	installed := t.state.Model
	model := t.openIntactModel(t.files.GetPath(keptModelFileName), installed.FileHash)
	defer model.Close()
	if model == nil {
		if t.removeDamagedModel(); installed.FileHash == t.lostModel {
			return false, nil
		}
		var err error
		switch model, err = t.downloadKeptModel(ctx); {
		case err != nil && (t.background.downloadContext.Err() != nil || errors.Is(err, errMonthlyLimit)):
			return false, err
		case errors.Is(err, client.ErrExpired) || err == nil && model == nil:
			t.lostModel = installed.FileHash
		case err != nil && isComparable && t.state.Comparison.PostponedRounds < maxPostponedRounds:
			t.state.Comparison.PostponedRounds++
			return false, fmt.Errorf("restore the model of round %d: %w", installed.Round, err)
		}
		if err != nil {
			t.logger.Warn("the damaged model is not available", "round", installed.Round, "error", err)
		}
	}
	if model == nil {
		return false, nil
	}
	t.modelFileMutex.Lock()
	defer t.modelFileMutex.Unlock()
	if err := t.writeModelFile(model, installed.FileHash); err != nil {
		return false, err
	}
	delete(t.unsavedFiles, installed.FileHash)
	t.logger.Info("model restored", "round", installed.Round)
	return true, nil
}

// watchModelFile restores ModelPath from a local copy until ctx ends. The rounds do that too, but an
// outage or the monthly limit suspends them.
func (t *task) watchModelFile(ctx context.Context) {
	for t.restoreModelFromCopy(); notify.WaitForDuration(ctx, modelCheckInterval) == nil; {
		t.restoreModelFromCopy()
	}
}

func (t *task) restoreModelFromCopy() {
	t.modelFileMutex.Lock()
	defer t.modelFileMutex.Unlock()
	t.lastStateMutex.Lock()
	installed, next := t.lastState.Model, t.lastState.NextModel
	t.lastStateMutex.Unlock()
	name := keptModelFileName
	if installed.IsPinned {
		name = pinnedModelFileName
	}
	if _, err := t.config.FS.Stat(t.files.GetPath(name)); err != nil {
		return
	}
	fileHash := t.hashFile(t.config.ModelPath)
	if fileHash == installed.FileHash || fileHash != (protocol.Hash{}) && fileHash == next.FileHash {
		return
	}
	if model := t.openIntactModel(t.files.GetPath(name), installed.FileHash); model != nil {
		defer model.Close()
		t.reportDamage(fmt.Errorf("%s has hash %s, expected %s", t.config.ModelPath, fileHash, installed.FileHash))
		if err := t.writeModelFile(model, installed.FileHash); err != nil {
			t.logger.Warn("restoring the model failed", "error", err)
		} else {
			t.logger.Info("model restored", "round", installed.Round)
		}
	}
}

// downloadKeptModel returns the model of the record, or nil if its source gives another file. It keeps
// the download until the model is on the disk.
func (t *task) downloadKeptModel(ctx context.Context) (model *tensor.Model, err error) {
	installed := t.state.Model
	config, err := t.client.GetConfig(ctx, installed.Config)
	if err != nil {
		return nil, err
	}
	isExact, data := installed.Source == installed.FileHash, t.unsavedFiles[installed.FileHash]
	if data == nil {
		modelSize, copySize, _ := aggregate.GetFileSizes(&config.Schema)
		if err := t.reserveBytes(map[bool]int{true: modelSize, false: copySize}[isExact]); err != nil {
			return nil, err
		}
		file := client.ModelFile{Hash: installed.Source, Round: installed.Round, Config: installed.Config}
		if data, err = t.downloadInBackground(file, t.client.GetModel); err != nil {
			return nil, err
		}
	}
	if isExact {
		model, err = tensor.OpenModel(bytes.NewReader(data))
	} else {
		model, err = aggregate.OpenCopy(&config.Schema, bytes.NewReader(data))
	}
	if err != nil {
		return nil, err
	}
	if fileHash, err := hashModel(model); err != nil || fileHash != installed.FileHash {
		return nil, err
	}
	t.unsavedFiles[installed.FileHash] = data
	return model, nil
}

// removeDamagedModel deletes the file at ModelPath. If that is a symbolic link, the link stays.
func (t *task) removeDamagedModel() {
	path := t.config.ModelPath
	if t.config.FS == vfs.Default {
		if target, err := durable.ResolveLinks(path); err == nil {
			path = target
		}
	}
	// A link may name a device or a pipe, which the unit neither replaces nor deletes.
	if info, err := t.config.FS.Stat(path); err == nil && info.Mode().IsRegular() {
		t.removeFile(path)
	}
}

// removeFile deletes the file at path, which may be missing.
func (d *Daemon) removeFile(path string) {
	if err := d.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("deleting a file failed", "error", err)
	}
}
