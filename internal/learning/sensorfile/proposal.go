package sensorfile

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// Proposal is a declaration that fits the rows of a file. It comes from statistics, which a reader never uses, so
// a person has to confirm it.
type Proposal struct {
	Declaration Declaration
	// Questions holds, by key, the choices that the file cannot decide.
	Questions map[string]string
	// Stop is the stop from whose rows the proposal derives, if the file has several. The declaration omits it, so
	// that it serves all of them.
	Stop string
	// Series and Report are the result of the declaration, unless ReadErr still refuses the file.
	Series  *series.Series
	Report  *Report
	ReadErr error
}

// Propose completes known with the keys that the file at path appears to need.
func Propose(path string, known Declaration) (*Proposal, error) {
	p := &Proposal{Declaration: known, Questions: map[string]string{}}
	if err := useFile(path, p.examineFile); err != nil {
		return nil, err
	}
	return p, nil
}

// propose sets a key that has no value. A question marks it as undecided, also if value is empty.
func (p *Proposal) propose(key string, value any, question string) (isProposed bool) {
	for _, setting := range p.Declaration.ListSettings() {
		if setting.Key == key && !setting.IsSet() {
			if reflect.ValueOf(setting.Value).Elem().Set(reflect.ValueOf(value)); question != "" {
				p.Questions[key] = question
			}
			return true
		}
	}
	return false
}

// defaultAnswers holds the value and the question for each key that a refusal may name and no statistic suggests.
var defaultAnswers = map[string][2]string{
	"date_order":        {orderDayFirst, "dmy, mdy or ymd, the order of day, month and year?"},
	"decimal_separator": {",", "is 1.234 over a thousand (\",\"), or just over one (\".\")?"},
	"time_zone":         {"UTC", "which IANA time zone, such as America/Chicago, is the stop in?"},
	"service_day_start": {"00:00", "at which time does a date start? Earlier times belong to the next day."},
	"interval":          {"1h", "does each row count the hour that starts or ends nearest to its timestamp?"},
	"aggregation":       {aggregationSum, aggregationQuestion},
	"repeated_row":      {repeatedRowLast, repeatedRowQuestion},
	"exclude":           {excludeNone, excludeQuestion},
}

const (
	aggregationQuestion = "is a count a flow (sum), a level (mean) or a running total (increase)?"
	repeatedRowQuestion = "does a row with the time and key of an earlier one replace it (last) or add to it (sum)?"
	excludeQuestion     = "which rows, as COLUMN=VALUE, are subtotals of other rows?"
)

// answerRefusal sets the key that err names, and reports whether it did.
func (p *Proposal) answerRefusal(err error) bool {
	missing, isMissing := errors.AsType[*MissingKeyError](err)
	if !isMissing || defaultAnswers[missing.Key][0] == "" {
		return false
	}
	var value any = defaultAnswers[missing.Key][0]
	if missing.Key == "exclude" {
		value = []string{excludeNone}
	}
	return p.propose(missing.Key, value, defaultAnswers[missing.Key][1])
}

func (p *Proposal) examineFile(file *os.File) error {
	profile := &fileProfile{}
	var r *reader
	for isComplete := false; !isComplete; {
		// The profile needs all rows, and the key columns among the other fields.
		syntax := p.Declaration
		syntax.KeyColumns, syntax.ExpectedKeys, syntax.Exclude, syntax.CounterReset = nil, nil, nil, ""
		syntax.Interval, syntax.MissingRow, syntax.RepeatedRow = "", "", ""
		if profile.combinesStops = syntax.Stop == allStops; profile.combinesStops {
			syntax.Stop = ""
		}
		var err error
		if r, err = readAll(file, syntax, readerOptions{profile: profile}); err != nil {
			return err
		}
		isComplete = !p.answerRefusal(r.checkConventions())
	}
	profile.proposeKeys(p, r)
	for {
		selected := p.Declaration
		if profile.hasOtherStops {
			p.Stop, selected.Stop = profile.stop, profile.stop
		}
		if p.Series, p.Report, p.ReadErr = Read(file, selected); !p.answerRefusal(p.ReadErr) {
			return nil
		}
	}
}

// FormatSection returns the proposal as TOML. A comment that starts with CHECK precedes each undecided key.
func (p *Proposal) FormatSection() (string, error) {
	section := "[sensor]\n"
	for _, setting := range p.Declaration.ListSettings() {
		line, err := toml.Marshal(map[string]any{setting.Key: setting.Value})
		if err != nil {
			return "", err
		}
		if question, isUndecided := p.Questions[setting.Key]; isUndecided && setting.IsSet() {
			section += fmt.Sprintf("# CHECK: %s\n%s", question, line)
		} else if isUndecided {
			section += fmt.Sprintf("# CHECK: %s\n# %s\n", question, strings.TrimSpace(string(line)))
		} else if setting.IsSet() {
			section += string(line)
		}
	}
	return section, nil
}
