package admission

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"

	"golang.org/x/sys/unix"
)

// runnablePerCore limits the goroutines that wait for each core; see journal/admission-scheduler.md.
const runnablePerCore = 8

// pollerEvent is an eventfd in the network poller of the runtime. It is opened at the start, because an
// overloaded process may have no descriptor left, and is nil if that has failed.
var (
	pollerEvent = openPollerEvent()
	pollerMutex sync.Mutex
)

func openPollerEvent() *os.File {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), "admission")
}

// WaitForProcessor returns once the goroutines that were runnable have had a core, with the number of requests
// for which the cores have room. That is at least one, so that work outside the scheduler cannot stop it.
func WaitForProcessor() (creditCount int) {
	waitForPoller()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return max(1, runnablePerCore*runtime.GOMAXPROCS(0)-int(runnable[0].Value.Uint64()))
}

// waitForPoller returns together with the goroutines whose sockets are ready, which continue the work that was
// admitted earlier. The runtime polls the network only once a core has nothing else to run, or every 10 ms,
// so runtime.Gosched alone would let new work overtake them.
func waitForPoller() {
	pollerMutex.Lock()
	defer pollerMutex.Unlock()
	event, err := pollerEvent.SyscallConn()
	if err != nil {
		runtime.Gosched()
		return
	}
	isSignaled := false
	_ = event.Read(func(descriptor uintptr) (isDone bool) { // It fails only for a closed file.
		counter := [8]byte{1, 0, 0, 0, 0, 0, 0, 1}
		if isSignaled {
			_, _ = unix.Read(int(descriptor), counter[:]) // It resets the counter.
			return true
		}
		_, err := unix.Write(int(descriptor), counter[:])
		isSignaled = true
		return err != nil
	})
}
