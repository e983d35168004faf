//go:build !race

package testutil

const slowdownFactor = 1
