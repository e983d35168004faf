package unit

import (
	"context"
	"io"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
)

// lastCopyFileName holds the last downloaded copy, of any variant, from which the next one is a patch.
const lastCopyFileName = "last-copy.bin"

// copyFile implements training.CopyStorage with the file name in the directory of daemon.
type copyFile struct {
	daemon *Daemon
	name   string
}

func (f copyFile) OpenCopy() (*io.SectionReader, io.Closer, error) {
	file, err := f.daemon.openFile(f.daemon.files.GetPath(f.name))
	if err != nil {
		return nil, nil, err
	}
	return file.SectionReader, file, nil
}

func (f copyFile) WriteCopy(data []byte) error {
	err := f.daemon.files.WriteFile(f.name, data)
	if err != nil {
		f.daemon.logger.Warn("saving the base of the next patch failed", "error", err)
	}
	return err
}

// prefetchCopy is training.CopyCache.Prefetch within the monthly limit.
func (d *Daemon) prefetchCopy(ctx context.Context) error {
	file, isDue := d.copies.SelectPrefetchFile()
	if !isDue || ctx.Err() != nil || d.client.GetView().GetState().Units == d.refusingRegistry {
		return nil
	}
	config, err := d.client.GetConfig(ctx, file.Config)
	if err != nil {
		return err
	}
	_, size, _ := aggregate.GetFileSizes(&config.Schema)
	// A prefetch adds to the bytes of a round, so it must not cost this or a later round of the month.
	if !d.quota.hasCapacityFor(max(2*size+config.Schema.GetBlobSize()+maxHedgeBytes, d.quota.getLaterDaysShare())) {
		return errMonthlyLimit
	}
	if err = d.reserveBytes(size); err == nil {
		_, err = d.copies.GetCopy(ctx, file, &config.Schema)
	}
	if err == nil {
		d.logger.Debug("copy prefetched", "round", file.Round)
	}
	return err
}
