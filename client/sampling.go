package client

import (
	"context"
	"errors"
	"sync"

	"github.com/ciderlane/fedledger/protocol"
)

var errNotCached = errors.New("the object is not cached")

// eligibilityCache holds the objects that tell for which tasks a unit is eligible. They change only with the task
// directory, so a check-in needs no request beyond its notice. The zero value is empty.
type eligibilityCache struct {
	mutex     sync.Mutex
	directory protocol.Hash
	objects   map[protocol.Hash][]byte
}

// newSource returns the source for the sample of state, which calls fetch for the objects that it lacks.
func (e *eligibilityCache) newSource(state *protocol.State, fetch protocol.ObjectSource) protocol.ObjectSource {
	return func(hash protocol.Hash) (data []byte, err error) {
		e.mutex.Lock()
		data = e.objects[hash]
		e.mutex.Unlock()
		if data == nil {
			if data, err = fetch(hash); err != nil {
				return nil, err
			}
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.directory != state.Tasks.Directory {
			e.directory, e.objects = state.Tasks.Directory, map[protocol.Hash][]byte{}
		}
		e.objects[hash] = data
		return data, nil
	}
}

// FindSampledTask returns the task that samples the unit of Options.UnitKey in the current round of view, provided that
// the unit is active. It sends a request only after the network has changed its list of tasks.
func (c *Client) FindSampledTask(ctx context.Context, view *View) (name protocol.TaskName, isSampled bool, err error) {
	return c.findTask(&view.Head.Last.State, (*protocol.State).FindSampledTask, c.NewObjectSource(ctx))
}

// FindNextSampledTask is FindSampledTask for the sample that view announces for the next round.
func (c *Client) FindNextSampledTask(ctx context.Context, view *View) (name protocol.TaskName, isSampled bool, err error) {
	return c.findTask(&view.Head.Last.State, (*protocol.State).FindNextSampledTask, c.NewObjectSource(ctx))
}

// IsEligible reports whether task, of the directory of view, may sample the unit of Options.UnitKey, which must be set.
func (c *Client) IsEligible(ctx context.Context, view *View, task *protocol.TaskSpec) (bool, error) {
	return task.IsEligible(c.unitKey.GetPublicKey(), c.eligibility.newSource(&view.Head.Last.State, c.NewObjectSource(ctx)))
}

// sampleSearch is the method of a state for its current or its next sample.
type sampleSearch func(*protocol.State, protocol.PublicKey, protocol.ObjectSource) (protocol.TaskName, bool, error)

func (c *Client) findTask(state *protocol.State, search sampleSearch, fetch protocol.ObjectSource,
) (protocol.TaskName, bool, error) {
	if c.unitKey == nil {
		return protocol.DefaultTask, false, nil
	}
	return search(state, c.unitKey.GetPublicKey(), c.eligibility.newSource(state, fetch))
}

// findCachedTask is findTask without a request.
func (c *Client) findCachedTask(state *protocol.State, search sampleSearch) (protocol.TaskName, bool, error) {
	return c.findTask(state, search, func(protocol.Hash) ([]byte, error) { return nil, errNotCached })
}

// mayBeSampled also holds if only a request could tell, because a wrong guess then costs a connection and not a round.
func (c *Client) mayBeSampled(state *protocol.State, search sampleSearch) bool {
	_, isSampled, err := c.findCachedTask(state, search)
	return isSampled || err != nil
}

func (c *Client) isSampledNext() bool {
	return c.unitKey != nil && c.mayBeSampled(c.GetView().GetState(), (*protocol.State).FindNextSampledTask)
}

// isSampledBy reports whether the unit is in the current or the next sample of state.
func (c *Client) isSampledBy(state *protocol.State) bool {
	return c.mayBeSampled(state, (*protocol.State).FindSampledTask) || c.mayBeSampled(state, (*protocol.State).FindNextSampledTask)
}
