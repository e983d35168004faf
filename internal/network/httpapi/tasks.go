package httpapi

import (
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// FormatTaskPath returns the path, for task, of the summaries or the round that path names for the default task.
func FormatTaskPath(task protocol.TaskName, path string) string {
	if task == protocol.DefaultTask {
		return path
	}
	return "/v1/tasks/" + task.String() + strings.TrimPrefix(path, "/v1")
}
