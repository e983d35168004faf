package unitcmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// checkOwnerCanRead fails if root checks a unit whose user, the owner of dataDirectory, cannot read the file at path.
// It passes if that user or its rights are unknown.
func checkOwnerCanRead(ctx context.Context, dataDirectory, path string) error {
	owner, credential := findOtherOwner(dataDirectory)
	if owner == nil {
		return nil
	}
	if isAccessDenied(ctx, credential, "-r", path) {
		return fmt.Errorf("%s cannot be read by the user %s, who owns %s; grant that user access, or run this check with the daemon's user and groups", path, owner.Username, dataDirectory)
	}
	return nil
}

// checkOwnerCanReplace fails if the user of the daemon cannot create path or its missing directories.
func checkOwnerCanReplace(ctx context.Context, dataDirectory, path string) error {
	if target, err := durable.ResolveLinks(path); err == nil {
		path = target
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the unit cannot write %s: %w", path, err)
	} else if hasDanglingLink(path) {
		return fmt.Errorf("the unit cannot write %s, because a symbolic link leads to a missing directory", path)
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("the unit cannot write %s, because it is a directory", path)
	}
	directory := filepath.Dir(path)
	for _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) && directory != filepath.Dir(directory); _, err = os.Stat(directory) {
		directory = filepath.Dir(directory)
	}
	_, credential := findOtherOwner(dataDirectory)
	if isAccessDenied(ctx, credential, "-w", directory) || isAccessDenied(ctx, credential, "-d", directory) {
		return fmt.Errorf("the unit cannot write %s, because %s is no directory that its user may write to", path, directory)
	}
	return nil
}

// hasDanglingLink reports whether the longest existing prefix of path is a link without a target.
func hasDanglingLink(path string) bool {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return hasDanglingLink(filepath.Dir(path))
	}
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// isAccessDenied runs test(1) with option as the user with credential, or as this one if that is nil.
func isAccessDenied(ctx context.Context, credential *syscall.Credential, option, path string) bool {
	command := exec.CommandContext(ctx, "test", option, path)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	exitError, hasExited := errors.AsType[*exec.ExitError](command.Run())
	return hasExited && exitError.ExitCode() == 1
}

// findOtherOwner returns the owner of path if this process is root and the owner is another known user, and otherwise nil.
func findOtherOwner(path string) (*user.User, *syscall.Credential) {
	info, err := os.Stat(path)
	if err != nil || os.Geteuid() != 0 {
		return nil, nil
	}
	status, hasOwner := info.Sys().(*syscall.Stat_t)
	if !hasOwner || status.Uid == 0 {
		return nil, nil
	}
	owner, err := user.LookupId(strconv.FormatUint(uint64(status.Uid), 10))
	if err != nil {
		return nil, nil
	}
	credential := &syscall.Credential{Uid: status.Uid, Gid: status.Gid}
	groupIDs, _ := owner.GroupIds() // Without them, the group of path remains.
	for _, text := range groupIDs {
		if groupID, err := strconv.ParseUint(text, 10, 32); err == nil {
			credential.Groups = append(credential.Groups, uint32(groupID))
		}
	}
	return owner, credential
}
