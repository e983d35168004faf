package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// pastCopyDirectoryName holds the past copies once for all processes with the same Deployment.Directory. Load
// processes map the files and stores link them, so a machine needs their memory once.
const pastCopyDirectoryName = "past-copies"

// pastCopyFiles is a directory with one file for each past copy and variant.
type pastCopyFiles struct {
	directory string
	// hashes holds the hashes of the 8-bit copies, by increasing age.
	hashes []protocol.Hash
}

func (f *pastCopyFiles) getPath(hash protocol.Hash, variant protocol.CopyVariant) string {
	return filepath.Join(f.directory, fmt.Sprintf("%s-%d", hash, variant))
}

// preparePastCopies writes the missing files of the first variantCount variants. A lock excludes the other
// processes meanwhile, and each file appears whole, so a killed process leaves no partial copy.
func (d *Deployment) preparePastCopies(variantCount protocol.CopyVariant) (*pastCopyFiles, error) {
	schema := d.buildSchema()
	key := protocol.HashValue([]any{d.Seed, schema, d.countPastCopies()})
	files := &pastCopyFiles{directory: filepath.Join(d.Directory, pastCopyDirectoryName, key.String())}
	if d.Fleet.Copies != copiesSteady {
		return files, nil
	}
	if err := os.MkdirAll(files.directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(files.directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return nil, fmt.Errorf("lock %s: %w", files.directory, err)
	}
	indexPath := filepath.Join(files.directory, "index")
	if index, err := os.ReadFile(indexPath); err == nil {
		if err := json.Unmarshal(index, &files.hashes); err != nil {
			return nil, fmt.Errorf("%s: %w", indexPath, err)
		}
	} else {
		for content := range d.listPastCopies() {
			hash := protocol.HashBytes(content)
			files.hashes = append(files.hashes, hash)
			if err := writeWholeFile(files.getPath(hash, protocol.PlainCopy), content); err != nil {
				return nil, err
			}
		}
		index, _ = json.Marshal(files.hashes) // Every hash has a text form.
		if err := writeWholeFile(indexPath, index); err != nil {
			return nil, err
		}
	}
	for _, hash := range files.hashes {
		for variant := protocol.PlainCopy + 1; variant < variantCount; variant++ {
			if _, err := os.Stat(files.getPath(hash, variant)); err == nil {
				continue
			}
			content, err := os.ReadFile(files.getPath(hash, protocol.PlainCopy))
			if err != nil {
				return nil, err
			}
			content = aggregate.DeriveCopy(schema, content, hash, variant)
			if err := writeWholeFile(files.getPath(hash, variant), content); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}

// writeWholeFile does not sync, because no fault of a scenario drops the page cache.
func writeWholeFile(path string, content []byte) error {
	if err := os.WriteFile(path+".partial", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".partial", path)
}

// openPastCopies returns the past copies of the units, which stay mapped until the process exits.
func (d *Deployment) openPastCopies() ([]fleet.PastCopy, error) {
	variantCount := protocol.PlainCopy + 1
	if d.hasDitheredCopies() {
		variantCount += protocol.DitheredCopyCount
	}
	files, err := d.preparePastCopies(variantCount)
	if err != nil {
		return nil, err
	}
	schema, copies := d.buildSchema(), make([]fleet.PastCopy, len(files.hashes))
	for index, hash := range files.hashes {
		for variant := range variantCount {
			content, err := mapFile(files.getPath(hash, variant))
			if err != nil {
				return nil, err
			}
			if copies[index][variant], err = patch.NewBase(schema, hash, content); err != nil {
				return nil, err
			}
		}
	}
	return copies, nil
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_POPULATE)
}

// linkPastCopies gives the store of node the past copies before its first start. A store never writes into a
// model file, so the links stay equal.
func (d *Deployment) linkPastCopies(node devnet.Node) error {
	directory := filepath.Join(devnet.GetDataDirectory(d.Directory, node), store.ModelDirectoryName)
	if _, err := os.Stat(directory); err == nil {
		return nil
	}
	files, err := d.preparePastCopies(protocol.PlainCopy + 1)
	if err != nil {
		return err
	}
	for _, hash := range files.hashes {
		err = errors.Join(err, os.MkdirAll(directory, 0o700),
			linkFile(files.getPath(hash, protocol.PlainCopy), filepath.Join(directory, hash.String())))
	}
	return err
}

// linkFile creates a hard link, or a symbolic one if pastCopyDirectoryName leads to another filesystem.
func linkFile(target, path string) error {
	err := os.Link(target, path)
	if errors.Is(err, syscall.EXDEV) {
		if target, err = filepath.Abs(target); err == nil {
			err = os.Symlink(target, path)
		}
	}
	return err
}
