package aggregate

// tileLength is the number of elements of a tile, whose buffers then fit into an L2 cache. It is a
// multiple of every chunk length.
const tileLength = 64 << 10

// A Stage does one part of the work on the tile with tileIndex.
type Stage = func(tileIndex int) error

// A Scheduler processes the tiles 0 to tileCount-1, and returns the first error. It calls newWorker for
// each goroutine that it uses, and passes each tile through the stages of one worker. The first stage may
// run for any tiles at once. Each later stage runs for one tile at a time, in ascending order.
//
// The nil Scheduler works in the calling goroutine. Package tiles has one that is parallel and cancellable.
type Scheduler func(tileCount int, newWorker func() []Stage) error

func (s Scheduler) processTiles(tileCount int, newWorker func() []Stage) error {
	if s != nil {
		return s(tileCount, newWorker)
	}
	stages := newWorker()
	for tileIndex := range tileCount {
		for _, stage := range stages {
			if err := stage(tileIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

// resizeBuffer gives buffer the length count, and returns it. Its content is then arbitrary.
func resizeBuffer[T any](buffer *[]T, count int) []T {
	if cap(*buffer) < count {
		*buffer = make([]T, count)
	}
	*buffer = (*buffer)[:count]
	return *buffer
}
