package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
)

// serverVariable is set for a program that has offered to stay running.
const serverVariable = "FEDLEDGER_STAY_RUNNING"

// server is a program that stays running. It writes a newline to descriptor 3 whenever it is ready
// for a request, and reads one from standard input when the request file is complete.
type server struct {
	requests, readiness *os.File
	kill                context.CancelFunc
	// exitErrors receives the result of the process.
	exitErrors chan error
}

// startOfferedServer starts the server while no request file exists. A program that reads the
// request before it is ready, and so could not serve another one, fails then. It gets a new
// process for each request.
func (t *Trainer) startOfferedServer(ctx context.Context) {
	if t.server != nil || !t.hasOffered || t.hasServerFailed {
		return
	}
	err := t.startServer()
	if err == nil {
		err = cmp.Or(t.waitForServer(ctx), ctx.Err())
	}
	t.hasServerFailed = t.server == nil && ctx.Err() == nil
	if t.hasServerFailed && t.config.Stderr != nil {
		fmt.Fprintf(t.config.Stderr, "trainer command cannot start without a request, so each request starts it again: %v\n", cmp.Or(err, errors.New("it exited")))
	}
}

func (t *Trainer) startServer() error {
	requestReader, requests, requestErr := os.Pipe()
	readiness, readinessWriter, readinessErr := os.Pipe()
	if err := errors.Join(requestErr, readinessErr); err != nil {
		closeFiles(requestReader, requests, readiness, readinessWriter)
		return err
	}
	ctx, kill := context.WithCancel(context.Background())
	process, exitErrors := t.newProcess(ctx), make(chan error, 1)
	process.Env, process.Stdin, process.ExtraFiles = append(process.Env, serverVariable+"=1"), requestReader, []*os.File{readinessWriter}
	go func() {
		defer closeFiles(requestReader, readinessWriter)
		exitErrors <- runProcessGroup(ctx, process)
	}()
	t.server = &server{requests: requests, readiness: readiness, kill: kill, exitErrors: exitErrors}
	return nil
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close() // A pipe buffers nothing in the process.
	}
}

// runProgram returns once the program has handled the request file.
func (t *Trainer) runProgram(ctx context.Context) error {
	if t.server == nil {
		return runProcessGroup(ctx, t.newProcess(ctx))
	}
	_, _ = t.server.requests.WriteString("\n") // If the program has exited, the wait returns the cause.
	return t.waitForServer(ctx)
}

// waitForServer returns once the server is ready, or else with the result of its process.
func (t *Trainer) waitForServer(ctx context.Context) error {
	cancelKill := context.AfterFunc(ctx, t.server.kill)
	_, err := t.server.readiness.Read(make([]byte, 1))
	if cancelKill() && err == nil {
		removeOpenMPRegistrations(noGroupID)
		return nil
	}
	exitErr := t.stopServer()
	return cmp.Or(ctx.Err(), exitErr)
}

func (t *Trainer) stopServer() error {
	stopped := t.server
	t.server = nil
	stopped.kill()
	defer closeFiles(stopped.requests, stopped.readiness)
	return <-stopped.exitErrors
}

// Close kills a program that stays running. No other call may be in progress.
func (t *Trainer) Close() {
	if t.server != nil {
		_ = t.stopServer() // The result is the cancellation.
	}
}
