package scenario

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"
)

// profileDirectoryVariable names the directory in which each process of a run writes its profiles.
const profileDirectoryVariable = "FEDLEDGER_BENCH_PROFILES"

// profiler writes a CPU and a heap profile per usage sample, because a run ends by killing its nodes.
// A nil profiler writes nothing.
type profiler struct {
	pathPrefix string
	cpu        bytes.Buffer
}

func startProfiler(processName string) (*profiler, error) {
	directory := os.Getenv(profileDirectoryVariable)
	if directory == "" {
		return nil, nil
	}
	p := &profiler{pathPrefix: filepath.Join(directory, strings.ReplaceAll(processName, "/", "-"))}
	return p, errors.Join(os.MkdirAll(directory, 0o755), pprof.StartCPUProfile(&p.cpu))
}

func (p *profiler) writeProfiles() error {
	if p == nil {
		return nil
	}
	pprof.StopCPUProfile()
	cpu := p.cpu.Bytes()
	p.cpu = bytes.Buffer{}
	var heap bytes.Buffer
	err := errors.Join(pprof.StartCPUProfile(&p.cpu), pprof.WriteHeapProfile(&heap))
	path := p.pathPrefix + time.Now().Format("-150405.000")
	return errors.Join(err, os.WriteFile(path+".cpu", cpu, 0o644), os.WriteFile(path+".heap", heap.Bytes(), 0o644))
}
