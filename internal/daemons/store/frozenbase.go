package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
)

// storeInitialFrozenBase stores the frozen base of the genesis from the directory of the initial model, unless it
// has expired.
func (s *Store) storeInitialFrozenBase() error {
	c, base := &s.config, s.config.Network.Genesis.Config.Schema.FrozenBase
	if base == nil || c.InitialModelPath == "" || s.models.HasFile(base.Hash) {
		return nil
	}
	if status, err := s.repairer.GetModelStatus(base.Hash); err != nil || status != repair.ModelRetained {
		return err
	}
	path := c.FS.PathJoin(c.FS.PathDir(c.InitialModelPath), tensor.FormatFrozenBaseName(base.Hash))
	file, err := c.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("frozen base of the initial model does not exist; other stores supply it", "path", path)
		return nil
	} else if err == nil {
		defer file.Close()
		err = s.publisher.ModelSyncer.StoreFrozenBase(base, file)
	}
	if err != nil {
		return fmt.Errorf("store the frozen base %s: %w", path, err)
	}
	return nil
}
