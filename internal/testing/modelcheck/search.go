// Package modelcheck visits every reachable state of three abstract models of the consensus rules.
//
// The model of one height (views.go) shows that views cannot decide two blocks while no honest
// key forgets a vote. The model of the chain (restart.go) takes that as given, and shows that no
// honest key votes twice at a height across lost disks, rebuilt ledgers, snapshots and key changes.
// It also shows that a voting key ignores no evidence of a restored backup that still matters. The model
// of the vote log (votelog.go) shows that no sent vote is lost without detection.
// No model imports the product; package simulation tests the real engine.
package modelcheck

import (
	"iter"
	"slices"
)

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Trace holds the steps of a shortest path to a violation, or is nil if there is none.
	Trace []string
}

// searchStates runs a breadth-first search. listSteps yields the name and the result of each step.
func searchStates[State comparable](initial State, listSteps func(State) iter.Seq2[string, State], isViolation func(State) bool) Result {
	type visit struct {
		state       State
		parentIndex int
		stepName    string
	}
	queue, isVisited := []visit{{state: initial}}, map[State]bool{initial: true}
	for index := 0; index < len(queue); index++ {
		if isViolation(queue[index].state) {
			trace := []string{}
			for ; index > 0; index = queue[index].parentIndex {
				trace = append(trace, queue[index].stepName)
			}
			slices.Reverse(trace)
			return Result{StateCount: len(queue), Trace: trace}
		}
		for stepName, next := range listSteps(queue[index].state) {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, visit{next, index, stepName})
			}
		}
	}
	return Result{StateCount: len(queue)}
}
