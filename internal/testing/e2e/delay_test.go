//go:build external

package e2e

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var replacementDelay = flag.String("replacement-delay", "24s", "--delay of the replacement; 0s shows its void rounds")

// noiseTrainer adds noise to every weight.
type noiseTrainer struct{}

func (noiseTrainer) Train(_ context.Context, request *trainer.Request) (*trainer.Result, error) {
	model := request.Model.Clone()
	for index := range model.FindTensor("lora").Floats {
		model.FindTensor("lora").Floats[index] += (rand.Float32() - 0.5) / 1000
	}
	return &trainer.Result{Model: model, Loss: 1}, nil
}

// slowLink limits and counts what the connections of one unit receive.
type slowLink struct {
	limiter      *rate.Limiter
	receivedSize atomic.Int64
}

type slowConnection struct {
	net.Conn
	link *slowLink
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.link.limiter.Burst())])
	c.link.receivedSize.Add(int64(size))
	time.Sleep(c.link.limiter.ReserveN(time.Now(), size).Delay())
	return size, err
}

func (l *slowLink) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || network != "tcp" {
		return connection, err
	}
	return slowConnection{connection, l}, nil
}

// The base takes 1.6 periods on a unit's link, and the copy an eighth of one.
func TestExternalDelayedReplacementVoidsNoRound(t *testing.T) {
	const unitCount, linkRate, adapterLength, baseLength = 6, 1_000_000, 500_000, 1_600_000
	usePythonAuditor(t)
	f := frozenBaseTest{startOperatedNetwork(t, networkOptions{
		unitCount: unitCount, sampleSize: 3, minUpdates: 2, period: 4 * time.Second, l2Bound: 1,
		model: newRandomModel("lora", 100, 1),
	})}
	links := map[protocol.PublicKey]*slowLink{}
	for _, key := range f.unitKeys {
		link := &slowLink{limiter: rate.NewLimiter(linkRate, 32<<10)}
		links[key.GetPublicKey()] = link
		testutil.RunUntilCleanup(t, testutil.RequireValue(unit.New(unit.Config{
			Network: f.genesis, Key: key, Directory: t.TempDir(), DialContext: link.dialConnection,
			Logger:     slog.New(slog.NewTextHandler(t.Output(), nil)).With("unit", key.GetPublicKey().String()[:4]),
			TaskConfig: unit.TaskConfig{Trainer: noiseTrainer{}},
		})).Run)
	}
	firstRound := f.trainRound()
	model := newRandomModel("base", baseLength, 3)
	model.Tensors = append(model.Tensors, newRandomModel("lora", adapterLength, 4).Tensors...)
	f.writeFile("adapted.safetensors", model.Encode())
	const action = "replace-model adapted.safetensors --train lora --l2-bound 1 --encoding 1bit/8"
	requireText := func(output, expected string) {
		t.Helper()
		if !strings.Contains(output, expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
	requireText(f.runCommand("proposal create %s --output default.json", action), "after a delay of 27 rounds")
	f.requireFailure(1, "every round would be void",
		"proposal create %s --sample-size 7 --min-updates 7 --output refused.json", action)
	f.runCommand("proposal submit --model adapted.safetensors %s",
		f.signProposal(action+" --delay "+*replacementDelay, f.operatorKeys...))
	requireText(f.runCommand("status"), "pending: task default replaces its model with")

	f.lastRound = f.syncView().GetRound().Number
	round := f.waitForNewRound()
	for round.BaseModel.FrozenBase == (protocol.Hash{}) {
		round = f.waitForNewRound()
	}
	countSampledBytes := func() (size int64) {
		for key, link := range links {
			if round.IsSampled(key) {
				size += link.receivedSize.Load()
			}
		}
		return size
	}
	openingSize := countSampledBytes()
	testutil.WaitUntil(t, "the last update of the round", func() bool {
		view := f.syncView()
		return view.GetRound().Number > round.Number || view.Head.Last.Header.UpdateCount == round.SampledCount
	})
	meanSize := (countSampledBytes() - openingSize) / int64(round.SampledCount)
	t.Logf("in round %d, the first of the new model, a sampled unit has received %d bytes", round.Number, meanSize)
	if meanSize > adapterLength/2 {
		t.Errorf("a sampled unit has received %d bytes, expected less than half a copy", meanSize)
	}
	lastRound := f.trainRound()
	for lastRound < round.Number+2 {
		lastRound = f.trainRound()
	}
	var voidRounds []string
	for number := firstRound; number <= lastRound; number++ {
		if summary := testutil.RequireValue(f.client.GetSummary(f.ctx, number)); summary.Outcome == protocol.OutcomeVoid {
			voidRounds = append(voidRounds, fmt.Sprint(number, " ", summary.Reason))
		}
	}
	testutil.RequireEqual(t, "void rounds", strings.Join(voidRounds, ", "), "")
	f.requireBothAudits(round.Number-1, round.Number)
}
