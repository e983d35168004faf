// Command fedledger runs the daemons of a network and reads, verifies and governs it.
package main

import (
	"os"

	"github.com/ciderlane/fedledger/internal/commands/cli"
)

func main() { os.Exit(cli.Main()) }
