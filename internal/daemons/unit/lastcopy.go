package unit

import (
	"context"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
)

// lastCopyFileName holds the last downloaded copy, of any variant, from which the next one is a patch.
const lastCopyFileName = "last-copy.bin"

// copyFile implements training.CopyStorage with the file name in the directory of task.
type copyFile struct {
	task *task
	name string
}

func (f copyFile) OpenCopy() (*io.SectionReader, io.Closer, error) {
	file, err := f.task.openFile(f.task.files.GetPath(f.name))
	if err != nil {
		return nil, nil, err
	}
	return file.SectionReader, file, nil
}

func (f copyFile) WriteCopy(data []byte) error {
	err := f.task.files.WriteFile(f.name, data)
	if err != nil {
		f.task.logger.Warn("saving the base of the next patch failed", "error", err)
	}
	return err
}

// prefetchNextCopy prefetches for the task that samples the unit in the next round, if any.
func (d *Daemon) prefetchNextCopy(ctx context.Context) error {
	name, isSampled, err := d.client.FindNextSampledTask(ctx, d.client.GetView())
	t := findTask(d.runningTasks, name)
	if !isSampled || t == nil || ctx.Err() != nil {
		return err
	}
	view, err := t.loadView(ctx)
	if err == nil {
		_, err = t.client.GetDelayedReplacement(ctx, view)
	}
	if err != nil {
		return err
	}
	return t.prefetchCopy(ctx, view)
}

// prefetchCopy is training.CopyCache.Prefetch within the monthly limit.
func (t *task) prefetchCopy(ctx context.Context, view *client.View) error {
	file, isDue := t.copies.SelectPrefetchFile()
	if !isDue || view.GetState().Units == t.refusingRegistry {
		return nil
	}
	config, err := t.client.GetConfig(ctx, file.Config)
	if err != nil {
		return err
	}
	_, size, _ := aggregate.GetFileSizes(&config.Schema)
	// A prefetch adds to the bytes of a round, so it must not cost this or a later round of the month.
	if !t.quota.hasCapacityFor(max(2*size+config.Schema.GetBlobSize()+maxHedgeBytes, t.quota.getLaterDaysShare())) {
		return errMonthlyLimit
	}
	if err = t.reserveBytes(size); err == nil {
		_, err = t.copies.GetCopy(ctx, file, &config.Schema)
	}
	if err == nil {
		t.logger.Debug("copy prefetched", "round", file.Round)
	}
	return err
}
