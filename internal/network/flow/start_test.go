package flow

import "testing"

// A response that has started can no longer be refused, so it would stall behind all earlier ones.
func TestOneOfSimultaneousLongReadsStartsOnAnIdleLink(t *testing.T) {
	link, startedCount := newLinkDriver(), 0
	for range 40 {
		write := &Write{Transfer: link.OpenTransfer(newPublicSpec(ClassBackground, 10e6)), Size: MaxWriteSize, OnGrant: func() { startedCount++ }}
		if link.RequestWrite(link.now, write) {
			startedCount++
		}
		link.Advance(link.now)
	}
	if startedCount != 1 {
		t.Errorf("%d reads started, expected 1", startedCount)
	}
}
