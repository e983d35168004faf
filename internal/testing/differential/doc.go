// Package differential tests that the Go code and the Python auditor accept the same signatures
// and the same random histories. Its tests need Python, and have the build tag "external".
package differential
