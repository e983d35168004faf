package sensorfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestProposalFollowsTheKnownKeys(t *testing.T) {
	path := newTestFollower(t, buildDayFile("timestamp,door,lane,boardings",
		"07:00,a,1,1", "07:00,b,2,2", "07:00,test,3,50", "08:00,a,1,3", "08:00,b,2,4", "08:00,test,3,50"), Declaration{}).Path
	proposal := testutil.RequireValue(Propose(path, Declaration{Exclude: []string{"door=test"}, KeyColumns: []string{"Lane"}}))
	testutil.RequireNoError(t, proposal.ReadErr)
	testutil.RequireEqual(t, "keys and counts", fmt.Sprint(proposal.Declaration.ExpectedKeys, proposal.Series.Counts), "[1 2] [3 7]")
}

func TestProposalMarksWhatNoLineDecides(t *testing.T) {
	for key, file := range map[string]string{
		"date_order":        "time,ons\n01/02/2026 07:00,1\n01/02/2026 08:00,2\n",
		"decimal_separator": "time;ons\n2026-01-02 07:00;1.234\n",
		"time_zone":         "time,ons\n2026-01-02T07:00Z,1\n",
		"aggregation":       "time,count\n2026-01-02 07:00,1\n2026-01-02 07:30,2\n",
		"exclude":           "time,fare,ons\n2026-01-02 07:00,adult,1\n2026-01-02 07:00,child,2\n2026-01-02 07:00,All,3\n",
	} {
		proposal := testutil.RequireValue(Propose(newTestFollower(t, file, Declaration{}).Path, Declaration{}))
		section := testutil.RequireValue(proposal.FormatSection())
		if proposal.ReadErr != nil || !strings.Contains(section, "# CHECK: "+proposal.Questions[key]+"\n"+key+" = ") {
			t.Errorf("%q gives the error %v and\n%s\nexpected a question for %s", file, proposal.ReadErr, section, key)
		}
	}
}

// Text from a file stays a TOML string, and the section is the proposal.
func FuzzPropose(f *testing.F) {
	f.Add("time,door,ons\n2026-01-02 07:00,\"a'\n[x]\",1\n2026-01-02 07:00,\x1b\\,2\n")
	f.Add("service_date,time,stop,fare,entries\n2026-01-02,23:45,A,All,1\n2026-01-02,00:00,A,b,1\n2026-01-02,00:15,B,All,2\n")
	f.Add("time,fare,ons\n2026-01-02 07:00,All,1\n2026-01-02 07:00,Both,1\n")
	f.Add("")
	f.Fuzz(func(t *testing.T, file string) {
		proposal, err := Propose(newTestFollower(t, file, Declaration{}).Path, Declaration{})
		if err != nil {
			return
		}
		var decoded struct{ Sensor Declaration }
		testutil.RequireNoError(t, toml.Unmarshal([]byte(testutil.RequireValue(proposal.FormatSection())), &decoded))
		testutil.RequireEqual(t, "declaration", fmt.Sprintf("%q", decoded.Sensor), fmt.Sprintf("%q", proposal.Declaration))
	})
}
