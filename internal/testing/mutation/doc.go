// Package mutation holds only tests. They seed one bug at a time into a build of the product, with
// the -overlay flag of the go command, and require that a scenario in virtual time or the
// deterministic simulation of consensus reports it:
//
//	go test -tags external -run TestExternal ./internal/testing/mutation
//
// A bug is a list of exact replacements. The ordinary tests fail once one of them no longer applies.
package mutation
