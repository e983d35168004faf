package scenario

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// profileDirectoryVariable names the directory in which each process of a run writes its profiles.
const profileDirectoryVariable = "FEDLEDGER_BENCH_PROFILES"

// profiler records the CPU profile of a process, and the heap profile of its largest live heap.
// A nil profiler records nothing.
type profiler struct {
	pathPrefix      string
	cpu, heap       bytes.Buffer
	maxLiveHeapSize uint64
}

func startProfiler(processName string) (*profiler, error) {
	directory := os.Getenv(profileDirectoryVariable)
	if directory == "" {
		return nil, nil
	}
	p := &profiler{pathPrefix: filepath.Join(directory, processName)}
	return p, errors.Join(os.MkdirAll(directory, 0o755), pprof.StartCPUProfile(&p.cpu))
}

func (p *profiler) sampleHeap(liveHeapSize uint64) {
	if p != nil && liveHeapSize > p.maxLiveHeapSize {
		p.maxLiveHeapSize = liveHeapSize
		p.heap.Reset()
		_ = pprof.WriteHeapProfile(&p.heap) // A write to a bytes.Buffer cannot fail.
	}
}

func (p *profiler) writeProfiles() error {
	if p == nil {
		return nil
	}
	pprof.StopCPUProfile()
	return errors.Join(os.WriteFile(p.pathPrefix+".cpu", p.cpu.Bytes(), 0o644), os.WriteFile(p.pathPrefix+".heap", p.heap.Bytes(), 0o644))
}
