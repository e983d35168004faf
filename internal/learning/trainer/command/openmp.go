package command

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// The OpenMP runtimes of LLVM and Intel, which PyTorch loads, register each process in a file in
// shared memory, and delete it only at a normal exit. A killed program therefore leaves one, and so
// does each fork that ends with _exit, such as a worker of a data loader.
const registrationPrefix = "/dev/shm/__KMP_REGISTERED_LIB_"

// noGroupID is the ID of no process group.
const noGroupID = math.MinInt32

var startTime = time.Now()

// removeOpenMPRegistrations deletes this user's registrations since startTime whose process has ended,
// or belongs to killedGroupID. The members of a killed group may not have been reaped yet.
func removeOpenMPRegistrations(killedGroupID int) {
	paths, _ := filepath.Glob(fmt.Sprint(registrationPrefix, "*_", os.Getuid())) // The pattern is valid.
	for _, path := range paths {
		var processID int
		_, scanErr := fmt.Sscanf(path, registrationPrefix+"%d_", &processID)
		if info, err := os.Lstat(path); err != nil || scanErr != nil || info.ModTime().Before(startTime) {
			continue
		}
		if groupID, err := syscall.Getpgid(processID); errors.Is(err, syscall.ESRCH) || groupID == killedGroupID {
			_ = os.Remove(path) // Another trainer may have been first.
		}
	}
}
