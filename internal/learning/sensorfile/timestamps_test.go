package sensorfile

import (
	"testing"
)

func TestEarlierRowsDoNotChangeATimestamp(t *testing.T) {
	texts := []string{
		"3/4/2026 7:00 pm", "2026-03-05t08:15:00z", "3/4/2026", "3/14/2026 12:30 am", "2026-03-05 09", "5 oct 2026 10:00",
		"14-oct-2026 15:00", "20260305t0815", "20260305 08:15", "2026-03-05 99:00", "3/4/20 7:00", "tue 3/4/2026 7:00", "total",
	}
	var parser timestampParser
	for _, first := range texts {
		for _, text := range texts {
			parser.parseText(first)
			if actual, expected := parser.parseText(text), new(timestampParser).parseText(text); actual != expected {
				t.Errorf("%q after %q is %+v, expected %+v", text, first, actual, expected)
			}
		}
	}
}
