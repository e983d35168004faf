package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSmallSampleCapsTheAgeOfPastCopies(t *testing.T) {
	s := &Scenario{Rounds: RoundSettings{SampleSize: 100}, Fleet: FleetSettings{UnitCount: 20_000, Copies: copiesSteady}}
	if err := s.validateCopies(); err != nil || s.countPastCopies() != maxPastCopyCount {
		t.Errorf("scenario has %d past copies and the error %v, expected %d and none", s.countPastCopies(), err, maxPastCopyCount)
	}
}

func TestSteadyFleetDownloadsTheDocumentedSizes(t *testing.T) {
	for encodingName, minSize := range map[string]float64{"1bit": 33_300, "1bit/8": 22_000} {
		s := &Scenario{Model: ModelSettings{ParameterCount: 200_000, EncodingName: encodingName}, Fleet: FleetSettings{Copies: copiesSteady}}
		meanSize, probability := 0.0, 0.1
		for _, size := range s.listDownloadSizes() {
			meanSize += probability * float64(size)
			probability *= 0.9
		}
		if meanSize < minSize || meanSize > minSize+1200 {
			t.Errorf("mean patch of 200,000 parameters with %s has %.0f bytes, expected %.0f to %.0f", encodingName, meanSize, minSize, minSize+1200)
		}
	}
}

func TestProcessesShareThePastCopiesThatEachWouldBuild(t *testing.T) {
	settings := &Scenario{Model: ModelSettings{ParameterCount: 200_000, EncodingName: "1bit/8"}, Fleet: FleetSettings{Copies: copiesSteady}}
	deployment, node := &Deployment{Scenario: settings, Directory: t.TempDir()}, devnet.Node{Role: devnet.RoleStore}
	testutil.RequireNoError(t, deployment.linkPastCopies(node))
	copies, err := deployment.openPastCopies()
	testutil.RequireNoError(t, err)
	contents := slices.Collect(settings.listPastCopies())
	testutil.RequireEqual(t, "copy count", len(copies), len(contents))
	for index, content := range contents {
		hash := protocol.HashBytes(content)
		stored, err := os.ReadFile(filepath.Join(devnet.GetDataDirectory(deployment.Directory, node), store.ModelDirectoryName, hash.String()))
		if err != nil || !bytes.Equal(stored, content) {
			t.Fatalf("store has other bytes for copy %d, with the error %v", index, err)
		}
		plain, err := patch.NewBase(settings.buildSchema(), hash, content)
		testutil.RequireNoError(t, err)
		for variant, actual := range copies[index] {
			expected, _ := plain.ConvertToVariant(protocol.CopyVariant(variant))
			if !reflect.DeepEqual(actual, expected) {
				t.Fatalf("variant %d of copy %d differs from its conversion", variant, index)
			}
		}
	}
}
