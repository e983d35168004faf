package wholesystem

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The program writes and sends during its graceful shutdown, which only SIGTERM may let anyone see.
func TestCrashHidesEveryLaterEffectOfTheProgram(t *testing.T) {
	sendSignal := func(signal os.Signal) func(*process) {
		return func(p *process) { testutil.RequireNoError(t, p.Signal(signal)) }
	}
	for name, test := range map[string]struct {
		endProcess                 func(*process)
		expectedFile, expectedSent string
	}{
		"SIGTERM":    {sendSignal(syscall.SIGTERM), "synced,unsynced,late", "late"},
		"SIGKILL":    {sendSignal(syscall.SIGKILL), "synced,unsynced", ""},
		"power loss": {(*process).losePower, "synced", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &system{t: t, root: &scenario.Deployment{Scenario: &scenario.Scenario{}, Directory: t.TempDir()}}
			p := s.newProcess("program", filepath.Join(s.root.Directory, "data"), false)
			path := filepath.Join(p.dataDirectory, "file")
			listener := testutil.RequireValue(s.network.OpenListener(t.Context(), "tcp", "peer:1"))
			testutil.RequireNoError(t, p.start(func(ctx context.Context, _ *os.File) error {
				connection := testutil.RequireValue(p.getHost(netip.Addr{}).OpenConnection(ctx, "tcp", "peer:1"))
				err := vfs.MakeDirectory(p.disk, p.dataDirectory)
				file := testutil.RequireValue(p.disk.Create(path, vfs.Category))
				testutil.RequireValue(io.WriteString(file, "synced"))
				err = errors.Join(err, file.Sync(), vfs.SyncDirectory(p.disk, p.dataDirectory))
				testutil.RequireValue(io.WriteString(file, ",unsynced"))
				<-ctx.Done()
				testutil.RequireValue(io.WriteString(file, ",late"))
				_, _ = io.WriteString(connection, "late") // It fails after a crash.
				return errors.Join(err, file.Sync(), file.Close())
			}))
			synctest.Wait()
			test.endProcess(p)
			testutil.RequireEqual(t, "exit by signal after "+name, p.Wait() != nil, name == "SIGKILL")
			testutil.RequireEqual(t, "file after "+name, string(testutil.RequireValue(os.ReadFile(path))), test.expectedFile)
			sent := testutil.RequireValue(io.ReadAll(testutil.RequireValue(listener.Accept())))
			testutil.RequireEqual(t, "sent bytes after "+name, string(sent), test.expectedSent)
		})
	}
}
