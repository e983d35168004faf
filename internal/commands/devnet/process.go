package devnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// ProcessSpec describes a child process.
type ProcessSpec struct {
	// Name is a path relative to the directory of the Supervisor. Standard error is
	// appended to Name.log, and Name.pid holds the process ID while the process runs.
	Name string
	// Arguments holds the executable and its arguments.
	Arguments []string
	// Environment holds variables, as NAME=VALUE, beside those of this process.
	Environment []string
	// Stdout receives the standard output. Nil appends it to the log.
	Stdout io.Writer
}

// Child is a running program, as the operating system presents it.
type Child interface {
	Signal(os.Signal) error
	// Wait waits for the exit, and returns an error unless the exit code is 0.
	Wait() error
}

type systemChild struct{ *exec.Cmd }

func (c systemChild) Signal(signal os.Signal) error { return c.Process.Signal(signal) }

// Process is a child process. Its methods are safe for concurrent use.
type Process struct {
	// Name is ProcessSpec.Name.
	Name string
	// arguments restart the process in a shell.
	arguments []string
	child     Child
	logPath   string
	// isExitRequested is set before Kill or Stop sends a signal.
	isExitRequested atomic.Bool
	// exitError is valid once exited is closed.
	exitError error
	exited    chan struct{}
}

// Supervisor starts child processes that never outlive this process. Its methods are safe
// for concurrent use.
type Supervisor struct {
	// Directory holds the log and process ID files.
	Directory string
	// OnExit, if set, is called for each process that exits without Kill or Stop.
	OnExit func(*Process)
	// TimerSlack, if set, lets the kernel delay the timers of each process by so much.
	TimerSlack time.Duration
	// StartChild, if set, replaces the operating system.
	StartChild func(ProcessSpec) (Child, error)

	mutex     sync.Mutex
	processes []*Process
}

// Start starts a process.
func (s *Supervisor) Start(spec ProcessSpec) (*Process, error) {
	pathPrefix := filepath.Join(s.Directory, spec.Name)
	arguments := spec.Arguments
	if len(spec.Environment) > 0 {
		arguments = slices.Concat([]string{"env"}, spec.Environment, arguments)
	}
	process := &Process{
		Name: spec.Name, arguments: arguments, logPath: pathPrefix + ".log", exited: make(chan struct{}),
	}
	if s.StartChild != nil {
		if err := s.addProcess(process, func() (Child, error) { return s.StartChild(spec) }); err != nil {
			return nil, err
		}
		go s.waitForExit(process, func() {})
		return process, nil
	}
	if err := os.MkdirAll(filepath.Dir(pathPrefix), 0o700); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(process.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(spec.Arguments[0], spec.Arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	command.Env = append(os.Environ(), spec.Environment...)
	if spec.Stdout != nil {
		command.Stdout = spec.Stdout
	}
	startErrors := make(chan error)
	go s.runProcess(process, command, pathPrefix+".pid", startErrors)
	if err := <-startErrors; err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.Name, err)
	}
	return process, nil
}

func (s *Supervisor) runProcess(process *Process, command *exec.Cmd, pidPath string, startErrors chan<- error) {
	// The parent-death signal is sent when the starting thread exits, so that thread is
	// kept until the process has exited.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setTimerSlack(s.TimerSlack)
	if err := s.addProcess(process, func() (Child, error) { return systemChild{command}, command.Start() }); err != nil {
		startErrors <- err
		return
	}
	startErrors <- os.WriteFile(pidPath, []byte(strconv.Itoa(command.Process.Pid)+"\n"), 0o644)
	s.waitForExit(process, func() { _ = os.Remove(pidPath) }) // The next start overwrites a file that remains.
}

// addProcess holds the mutex during start, so FindProcess returns every process that is already running.
func (s *Supervisor) addProcess(process *Process, start func() (Child, error)) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if process.child, err = start(); err == nil {
		s.processes = append(s.processes, process)
	}
	return err
}

func (s *Supervisor) waitForExit(process *Process, cleanUp func()) {
	process.exitError = process.child.Wait()
	cleanUp()
	close(process.exited)
	if s.OnExit != nil && !process.isExitRequested.Load() {
		s.OnExit(process)
	}
}

// FindProcess returns the process that was last started under name, or nil.
func (s *Supervisor) FindProcess(name string) *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range slices.Backward(s.processes) {
		if process.Name == name {
			return process
		}
	}
	return nil
}

// StopAll stops every process that has been started.
func (s *Supervisor) StopAll() {
	s.mutex.Lock()
	processes := slices.Clone(s.processes)
	s.mutex.Unlock()
	StopProcesses(processes)
}

// StopProcesses stops processes concurrently and waits for their exit.
func StopProcesses(processes []*Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(process.Stop)
	}
	group.Wait()
}

// Signal sends signal, unless the process has exited.
func (p *Process) Signal(signal syscall.Signal) {
	_ = p.child.Signal(signal) // Signalling a child fails only after its exit.
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.isExitRequested.Store(true)
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, also to a paused process, and SIGKILL after stopTimeout. It waits
// for the exit.
func (p *Process) Stop() {
	p.isExitRequested.Store(true)
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	ctx, cancel := notify.WithActiveTimeout(context.Background(), stopTimeout)
	defer cancel()
	if notify.WaitForChannel(ctx, p.exited) != nil {
		p.Kill()
	}
}

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool { return notify.IsClosed(p.exited) }

// Wait waits for the exit, and returns an error unless the exit code is 0.
func (p *Process) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-p.exited:
		if p.exitError != nil {
			return p.DescribeExit()
		}
		return nil
	}
}

// WaitUntilReady polls isReady. It fails if the process exits or startTimeout passes.
func (p *Process) WaitUntilReady(ctx context.Context, isReady func(context.Context) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer notify.StartActiveTimer(startTimeout, func() {
		cancel(fmt.Errorf("%s is not ready after %v; %s ends with:\n%s", p.Name, startTimeout, p.logPath, readLogTail(p.logPath)))
	}).Stop()
	for !isReady(ctx) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.exited:
			return p.DescribeExit()
		case <-time.After(probeInterval):
		}
	}
	return nil
}

// DescribeExit returns the status of an exited process with the end of its log.
func (p *Process) DescribeExit() error {
	return fmt.Errorf("%s exited (%v); %s ends with:\n%s", p.Name, p.describeStatus(), p.logPath, readLogTail(p.logPath))
}

func (p *Process) describeStatus() string {
	if p.exitError == nil {
		return "exit status 0"
	}
	return p.exitError.Error()
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // The offset stays 0 in a shorter file.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
