// Package testutil holds the assertions and waits that the tests of all packages share. It
// imports no other package of the module, so that any test can use it.
package testutil

import (
	"context"
	"reflect"
	"sync"
	"testing"
	"time"
)

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// RequireEqual ends the test unless actual and expected are deeply equal.
func RequireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// RequireValue returns value, or panics with err. It is for fixtures without a testing.TB.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// RunUntilCleanup calls run in a goroutine, and stops it when the test ends or stop is called.
func RunUntilCleanup(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("background task failed: %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// WaitUntil ends the test unless PollUntil succeeds. In virtual time, isSatisfied does not race with other
// goroutines: the sleep before it ends when all are blocked, at an instant that their timers do not share.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	if !PollUntil(2*time.Millisecond, func() bool {
		time.Sleep(time.Nanosecond)
		return isSatisfied()
	}) {
		t.Fatalf("timed out waiting until %s", description)
	}
}

// PollUntil reports whether isSatisfied becomes true within a minute.
func PollUntil(interval time.Duration, isSatisfied func() bool) bool {
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
