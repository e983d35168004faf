package devnet

import (
	"cmp"
	"context"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
)

// Cluster runs the nodes whose files Plan.WriteFiles wrote to Supervisor.Directory.
type Cluster struct {
	Supervisor
	Layout *Layout
	// Stack reaches the monitoring listeners.
	Stack transport.Stack
	// BuildArguments returns the command line of node.
	BuildArguments func(node Node) []string
}

// NewCluster returns a cluster whose nodes run the fedledger binary at executable.
func NewCluster(directory string, layout *Layout, executable string) *Cluster {
	return &Cluster{Supervisor: Supervisor{Directory: directory}, Layout: layout, BuildArguments: func(node Node) []string {
		return []string{executable, string(node.Role), "--config", GetConfigPath(directory, node)}
	}}
}

// FilterNodes returns the nodes that have role.
func FilterNodes(nodes []Node, role Role) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Role != role })
}

// StartNodes starts nodes and waits until each has opened its listeners.
func (c *Cluster) StartNodes(ctx context.Context, nodes ...Node) (err error) {
	processes := make([]*Process, len(nodes))
	for index, node := range nodes {
		if processes[index], err = c.SpawnNode(node); err != nil {
			return err
		}
	}
	for index, node := range nodes {
		if err := c.WaitForListeners(ctx, node, processes[index]); err != nil {
			return err
		}
	}
	return nil
}

// SpawnNode starts the process of node.
func (c *Cluster) SpawnNode(node Node) (*Process, error) {
	return c.Start(ProcessSpec{Name: node.String(), Arguments: c.BuildArguments(node)})
}

// WaitForListeners waits until process, which runs node, has opened its listeners.
func (c *Cluster) WaitForListeners(ctx context.Context, node Node, process *Process) error {
	httpClient := httpclient.New(c.Stack, httpclient.Options{})
	defer httpClient.Close()
	target := transport.Target{URL: "http://" + c.Layout.GetMonitoringAddress(node)}
	return process.WaitUntilReady(ctx, func(ctx context.Context) bool {
		_, err := httpClient.Fetch(ctx, target, httpclient.Request{Path: daemon.PathHealth}, logTailSize)
		return err == nil
	})
}

// FollowRounds calls onRound each time that reader has verified a head with a new round,
// until onRound returns true or an error. It waits while the network is unreachable.
func FollowRounds(ctx context.Context, reader *client.Client, onRound func(*client.SyncResult) (isDone bool, err error)) error {
	for roundNumber := uint64(0); ; {
		result, err := reader.WaitForRound(ctx, roundNumber)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		roundNumber = result.View.GetRound().Number
		if isDone, err := onRound(result); isDone || err != nil {
			return err
		}
	}
}
