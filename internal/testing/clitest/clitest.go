// Package clitest runs the commands of fedledger in tests, and serves ledgers for them to read.
package clitest

import (
	"context"
	"io"
)

// Run is cli.Run. Package cli imports the packages whose tests import clitest, so the external test package of each
// sets it.
var Run func(ctx context.Context, arguments []string, stdout, stderr io.Writer) int
