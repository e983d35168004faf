package fleet

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func newConstant(value float64) Distribution { return Distribution{Kind: "constant", Min: value} }

func TestPlanFollowsFromTheLinkClasses(t *testing.T) {
	config := Config{ArrivalSeconds: newConstant(1), TrainingSeconds: newConstant(10), LinkClasses: []LinkClass{
		{Weight: 3, UplinkMbits: newConstant(1), DownlinkMbits: newConstant(4), RoundTripSeconds: newConstant(0.25)}, {Weight: 1},
	}}
	counts := map[[2]time.Duration]int{}
	for unitIndex := range 1000 {
		plan := config.DrawPlan(unitIndex, 1)
		counts[[2]time.Duration{plan.ComputeSubmitTime(2e6, time.Minute), plan.Link.ComputeUploadDuration(2e6)}]++
	}
	limitedCount := counts[[2]time.Duration{15250 * time.Millisecond, 16250 * time.Millisecond}]
	if limitedCount < 700 || limitedCount > 800 || limitedCount+counts[[2]time.Duration{11 * time.Second, 0}] != 1000 {
		t.Errorf("units by submit time and upload duration are %v", counts)
	}
}

func TestInterruptionEndsOrSilencesAConnection(t *testing.T) {
	for interruption, expected := range map[int]time.Duration{interruptionReset: 0, interruptionHalfOpen: time.Second + halfOpenLifetime} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			link := newUnitLink(&Config{DialContext: func(context.Context, string, string) (net.Conn, error) { return local, nil }}, 0, Link{})
			link.scheduleUploadFault(&Plan{interruption: interruption, faultPosition: 0.55}, 1000, nil)
			connection, _ := link.openConnection(t.Context(), "", "")
			time.AfterFunc(time.Second, func() { _ = connection.Close() })
			go func() {
				for err := error(nil); err == nil; {
					_, err = connection.Write(make([]byte, 100))
				}
			}()
			startTime := time.Now()
			if size, _ := io.Copy(io.Discard, remote); size != 500 || time.Since(startTime) != expected {
				t.Errorf("store received %d bytes and the end after %s, expected 500 and %s", size, time.Since(startTime), expected)
			}
		})
	}
}
