package testutil

import (
	"flag"
	"testing"

	"pgregory.net/rapid"
)

// The default of rapid is a random seed. The command line is parsed after init, and overrides this one.
func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}

// CheckProperty checks property with the same inputs in every run. The flag -rapid.seed selects
// other inputs, and its value 0 random ones.
func CheckProperty(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, property)
}
