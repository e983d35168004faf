//go:build race

package testutil

// slowdownFactor allows for the race detector, which makes signature checks several times slower.
const slowdownFactor = 5
