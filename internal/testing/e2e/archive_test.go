//go:build external

package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The guide's year lasts a few rounds, of which the first expire on the depots. Its writer is killed once.
func TestExternalGuideToKeepingSevenYears(t *testing.T) {
	usePythonAuditor(t)
	page := testutil.RequireValue(os.ReadFile(filepath.Join(repositoryRoot, "docs/archives.md")))
	var scripts []string
	for _, match := range regexp.MustCompile("```sh\n([^`]*)```").FindAllStringSubmatch(string(page), -1) {
		scripts = append(scripts, strings.ReplaceAll(match[1], "fedledger-audit", "PYTHONPATH="+os.Getenv("PYTHONPATH")+" python3 -m fedledger_audit"))
	}
	testutil.RequireEqual(t, "script count", len(scripts), 4)
	writeScript, checkScript, readScript, extractScript := scripts[0], scripts[1], scripts[2], scripts[3]

	n := startOperatedNetwork(t, smallNetwork)
	n.applyProposal("retention --retain-blobs 4 --retain-models 4")
	server := httptest.NewServer(http.FileServer(http.Dir("archive")))
	defer server.Close()
	formatTime := func(value time.Time) string { return value.UTC().Format(time.RFC3339) }
	variables := fmt.Sprintf("ARCHIVE=archive LOCATION=%s FIRST_DAY=%s LAST_DAY=2100-01-01\n", server.URL, formatTime(time.Now()))
	requireScript := func(expectedCode int, expectedText, script string) {
		t.Helper()
		output, _ := runScript(n.ctx, ".", variables+"set +e; (set -e\n"+script+"); echo exit code $?")
		requireText(t, string(output), expectedText)
		requireText(t, string(output), fmt.Sprint("exit code ", expectedCode))
	}
	// archiveRounds kills the writer once it has reported roundCount more aggregated rounds.
	archiveRounds := func(roundCount int) (firstRound uint64) {
		writer := exec.CommandContext(n.ctx, "sh", "-ec", variables+"PATH="+filepath.Dir(executable)+"\nexec "+writeScript)
		lines := bufio.NewScanner(testutil.RequireValue(writer.StdoutPipe()))
		testutil.RequireNoError(t, writer.Start())
		defer func() { _, _ = writer.Process.Kill(), writer.Wait() }()
		for index := range roundCount {
			round := n.aggregateRound()
			for !strings.HasPrefix(lines.Text(), fmt.Sprintf("round %d: aggregated", round)) {
				if !lines.Scan() {
					t.Fatalf("the writer ended before round %d", round)
				}
			}
			if index == 0 {
				firstRound = round
			}
		}
		return firstRound
	}

	firstRound := archiveRounds(1)
	variables += fmt.Sprintf("ROUND=%d UNTIL=%s\n", firstRound, formatTime(time.Now().Add(time.Second)))
	requireScript(3, "error: ", checkScript)
	n.aggregateRound()
	archiveRounds(2)
	requireScript(0, "audit passed", checkScript)
	variables += fmt.Sprintf("LAST_DAY=%[1]s UNTIL=%[1]s\n", formatTime(time.Now()))
	n.aggregateRound()
	requireScript(0, "wrote the archive", writeScript)
	requireScript(0, "an earlier audit verified", checkScript)

	n.aggregateRound()
	n.requireFailure(4, "expired", "audit --round %d", firstRound)
	requireScript(0, fmt.Sprintf("round %d: aggregated", firstRound), readScript)
	requireScript(0, `"content": "verified"`, extractScript)
	testutil.RequireNoError(t, os.Truncate(fmt.Sprint("archive/v1/packs/", firstRound), 1))
	requireScript(3, fmt.Sprint("/v1/packs/", firstRound), readScript)
}
