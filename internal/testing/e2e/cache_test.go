//go:build external

package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

var (
	stormUnitCount  = flag.Int("storm-units", 1000, "units that catch up through the cache")
	stormRoundCount = flag.Int("storm-rounds", 10, "rounds over which those units went offline")
)

// nginxMainConfig logs each request with the address of the store, or "-" for a cache hit.
const nginxMainConfig = `daemon off; master_process off; user root root; pid nginx.pid; error_log stderr; events { worker_connections 8192; }
http {
  log_format origin '$uri $upstream_addr'; access_log access.log origin;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  %s
}`

// startCache runs the shipped configuration in front of depot 0.
func (n *operatedNetwork) startCache(site string) (address string) {
	ports, err := devnet.ReservePorts(1)
	testutil.RequireNoError(n.t, err)
	n.t.Cleanup(ports.Unreserve)
	address = fmt.Sprint("127.0.0.1:", ports.First)
	origin := strings.TrimPrefix(n.plan.Layout.GetPlainURL(devnet.Node{Role: devnet.RoleStore}), "http://")
	site = strings.NewReplacer("/var/cache/", "", "127.0.0.1:7702", origin, "listen 8080", "listen "+address).Replace(site)
	configPath := filepath.Join(n.cluster.Directory, "nginx.conf")
	testutil.RequireNoError(n.t, os.WriteFile(configPath, fmt.Appendf(nil, nginxMainConfig, site), 0o600))
	process, err := n.cluster.Start(devnet.ProcessSpec{Name: "nginx", Arguments: []string{"nginx", "-e", "stderr", "-p", n.cluster.Directory, "-c", configPath}})
	testutil.RequireNoError(n.t, err)
	testutil.RequireNoError(n.t, process.WaitUntilReady(n.ctx, func(ctx context.Context) bool {
		_, err := fetchText(ctx, address, httpapi.PathHead)
		return err == nil
	}))
	return address
}

func TestExternalCacheAbsorbsCatchUpStorm(t *testing.T) {
	site := readRepositoryFile(t, "deploy/nginx.conf")
	n := startOperatedNetwork(t, smallNetwork)
	n.startFleet(0, smallNetwork.unitCount)
	options := client.Options{Mirrors: []string{"http://" + n.startCache(site)}, SignatureCache: &client.SignatureCache{}, FailoverTimeout: 5 * time.Second}
	var units []*client.Client
	for range *stormRoundCount {
		n.finishRound()
		cohort := make([]*client.Client, *stormUnitCount / *stormRoundCount)
		for index := range cohort {
			cohort[index] = n.openClient(options)
		}
		n.catchUp(cohort)
		units = append(units, cohort...)
	}
	for range 3 {
		n.finishRound()
	}
	testutil.RequireNoError(t, os.Truncate("access.log", 0))
	n.catchUp(units)

	requestCounts, originCounts := map[string]int{}, map[string]int{}
	for line := range strings.Lines(runProgram(t, "cat", "access.log")) {
		path, origin, _ := strings.Cut(strings.TrimSpace(line), " ")
		kind := strings.Split(path, "/")[2]
		if requestCounts[kind]++; origin != "-" {
			originCounts[kind]++
		}
	}
	t.Logf("requests: %v; to the store: %v", requestCounts, originCounts)
	for _, kinds := range [][]string{{"models"}, {"head", "consistency", "summaries"}} {
		requestCount, originCount := 0, 0
		for _, kind := range kinds {
			requestCount, originCount = requestCount+requestCounts[kind], originCount+originCounts[kind]
		}
		if requestCount < len(units) || originCount*10 > requestCount {
			t.Errorf("%d of %d requests for %v reached the store, expected at most 10%%", originCount, requestCount, kinds)
		}
	}
	n.runCommand("audit --store %s", options.Mirrors[0])
}

// catchUp makes all units verify the ledger and download the model at once.
func (n *operatedNetwork) catchUp(units []*client.Client) {
	var group errgroup.Group
	for _, unit := range units {
		group.Go(func() error {
			defer unit.CloseIdleConnections()
			result, err := unit.Sync(n.ctx)
			if err == nil {
				_, err = unit.GetModel(n.ctx, result.View.GetTrainingFile())
			}
			return err
		})
	}
	testutil.RequireNoError(n.t, group.Wait())
}
