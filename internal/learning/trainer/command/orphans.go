package command

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// If the caller of a program is killed, the program's children survive. They must not write their
// result into a request of the next caller.

// SelectWorkDirectory returns a Config.WorkDirectory in parent that no earlier process has used.
func SelectWorkDirectory(parent string) string { return filepath.Join(parent, "work-"+rand.Text()) }

// workFilePattern matches the results of SelectWorkDirectory, and the files that releases up to 0.3.0 wrote
// in the parent itself. Operators may keep their own files there.
var workFilePattern = regexp.MustCompile(`^(work-[A-Z2-7]{26,}|trainer-((request|result)\.json|(base|trained)\.safetensors|(log-)?counts\.csv))$`)

// RemoveOrphans kills the processes that it finds with a request in parent, and deletes their files.
// No Trainer may be running in parent.
func RemoveOrphans(parent string) error {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return err
	}
	environmentPaths, _ := filepath.Glob("/proc/[0-9]*/environ") // The pattern is valid.
	for _, path := range environmentPaths {
		environment, _ := os.ReadFile(path) // The process may have ended, or belong to another user.
		processID, err := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if err == nil && bytes.Contains(append([]byte{0}, environment...), []byte("\x00"+requestVariable+"="+parent+"/")) {
			_ = syscall.Kill(processID, syscall.SIGKILL) // A survivor writes to a directory that is gone.
		}
	}
	entries, _ := os.ReadDir(parent) // It is missing at the first start.
	for _, entry := range entries {
		if workFilePattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(parent, entry.Name())))
		}
	}
	return err
}
