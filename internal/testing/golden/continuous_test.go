package golden

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// testdata/golden-continuous holds rounds 9 to 11 of the network of version 2.
func TestContinuousArchiveVerifiesAndResumes(t *testing.T) {
	f := newFixture(t, protocol.Version2)
	path := f.getPath("continuous")
	testutil.RequireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(repositoryRoot, "testdata/golden-continuous"))))
	testutil.RequireNoError(t, f.runCommand("audit", "--archive", path, "--state", f.getPath("state"), "--first-round", "9", "--last-round", "11"))
	testutil.RequireNoError(t, f.runCommand("archive", "--follow", "--output", path, "--store", f.getPath("archive"), "--last-round", "28"))
	testutil.RequireNoError(t, f.runCommand("audit", "--archive", path, "--state", f.getPath("state"), "--first-round", "9", "--last-round", "28"))
	testutil.RequireNoError(t, f.runCommand("model", "get", "--store", path, "--round", "10", "--output", f.getPath("model")))
}
