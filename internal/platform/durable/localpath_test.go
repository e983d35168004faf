package durable_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/durable"
)

func TestCheckLocalPathRefusesAURLWithOneOrTwoSlashes(t *testing.T) {
	for path, isRefused := range map[string]bool{
		"s3://bucket/name": true, "s3:/bucket/name": true, "./s3:/bucket": false, "/data/s3://name": false, "12:00": false,
	} {
		if err := durable.CheckLocalPath("flag --output", path); (err != nil) != isRefused {
			t.Errorf("path %q: error is %v, expected a refusal: %t", path, err, isRefused)
		}
	}
}
