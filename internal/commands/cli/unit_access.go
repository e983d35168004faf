package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"syscall"
)

// checkOwnerCanRead fails if root checks a unit whose user, the owner of dataDirectory, cannot read the file at path.
// It passes if that user or its rights are unknown.
func checkOwnerCanRead(ctx context.Context, dataDirectory, path string) error {
	owner, credential := findOtherOwner(dataDirectory)
	if owner == nil {
		return nil
	}
	command := exec.CommandContext(ctx, "test", "-r", path)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	if exitError, hasExited := errors.AsType[*exec.ExitError](command.Run()); hasExited && exitError.ExitCode() == 1 {
		return fmt.Errorf("%s cannot be read by the user %s, who owns %s; grant that user access, or run this check with the daemon's user and groups", path, owner.Username, dataDirectory)
	}
	return nil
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
