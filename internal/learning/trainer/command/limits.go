package command

import "time"

const (
	// maxResultSize limits the JSON result, and maxPredictionsSize one with predictions.
	maxResultSize      = 64 << 10
	maxPredictionsSize = 32 << 20
	// outputTimeout limits the wait for the end of the output after the program has exited,
	// which a child process that inherited the pipe would otherwise delay.
	outputTimeout = time.Second
)

// getMaxTrainedModelSize allows for F64 tensors and for metadata.
func getMaxTrainedModelSize(baseSize int) int64 { return 2*int64(baseSize) + 4<<20 }

func getMaxResultSize(task string) int64 {
	if task == taskPredict {
		return maxPredictionsSize
	}
	return maxResultSize
}
