package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

var (
	// tutorialStepPattern matches a script and its output, in which "..." stands for any text.
	tutorialStepPattern = regexp.MustCompile("```sh\n([^`]*)```\n\n```text\n([^`]*)\n```")
	lossRowPattern      = regexp.MustCompile(`(?m)^(\S+)\.safetensors +\d+ +([\d.]+)`)
)

func TestTutorial(t *testing.T) {
	t.Parallel()
	page, directory := string(testutil.RequireValue(os.ReadFile(filepath.Join(repositoryRoot, "docs/tutorial.md")))), t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(repositoryRoot, "examples"))))
	steps, losses := tutorialStepPattern.FindAllStringSubmatch(page, -1), map[string]float64{}
	testutil.RequireEqual(t, "scripts with an output", len(steps), strings.Count(page, "```sh"))
	ctx := newTestContext(t)
	for _, step := range steps {
		output, err := runScript(ctx, directory, step[1])
		pattern := strings.NewReplacer(`\.\.\.`, ".*", "\n", "(?s:.*)").Replace(regexp.QuoteMeta(step[2]))
		if t.Logf("%s%s", step[1], output); err != nil || !regexp.MustCompile(pattern).Match(output) {
			t.Fatalf("script returned %v, expected the output\n%s", err, step[2])
		}
		requireNoLostRound(t, string(output))
		for _, row := range lossRowPattern.FindAllStringSubmatch(string(output), -1) {
			losses[row[1]] = testutil.RequireValue(strconv.ParseFloat(row[2], 64))
		}
	}
	for name, expected := range map[string]os.FileMode{"model.safetensors": 0o644, "forecast.json": 0o644, "noisy-hours.bin": 0o600} {
		info := testutil.RequireValue(os.Stat(filepath.Join(directory, "net/unit-0/unit-data", name)))
		testutil.RequireEqual(t, "mode of "+name, info.Mode(), expected)
	}
	if losses["released"] >= 0.75*losses["net/initial-model"] {
		t.Errorf("losses are %v, expected that training lowers the loss by over a quarter", losses)
	}
}

func runScript(ctx context.Context, directory, script string) ([]byte, error) {
	command := exec.CommandContext(ctx, "sh", "-ec", script)
	command.Dir, command.Env = directory, []string{"PATH=" + filepath.Dir(executable) + ":" + os.Getenv("PATH")}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command.CombinedOutput()
}
