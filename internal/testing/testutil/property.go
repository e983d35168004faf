package testutil

import (
	"errors"
	"flag"
	"testing"

	"pgregory.net/rapid"
)

// The default of rapid is 100 inputs from a random seed. The command line is parsed after init, and overrides these values.
func init() {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "2000")); err != nil {
		panic(err)
	}
}

// CheckProperty checks property with the same inputs in every run. The flag -rapid.seed selects
// other inputs, and its value 0 random ones.
func CheckProperty(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, property)
}
