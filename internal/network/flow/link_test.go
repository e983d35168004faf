package flow

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

const (
	testCapacity  = 25e6
	testModelSize = 8_000_000
)

// linkDriver runs a Link of testCapacity in virtual time, with writers that never block.
type linkDriver struct {
	*Link
	now time.Time
	// readyWriters holds the next step of each writer whose write was granted.
	readyWriters []func()
}

func newLinkDriver() *linkDriver {
	d := &linkDriver{now: time.Unix(1, 0)}
	d.Link = NewLink(func() time.Duration { return targetDelay })
	d.controller = controller{capacity: testCapacity, sampleCount: maxSampleCount, delay: targetDelay}
	d.emptyTime = d.now.Add(time.Hour) // The constant delay would not follow a flush.
	d.StartRound(testModelSize)
	return d
}

func (d *linkDriver) startTransfer(spec TransferSpec, sentSize *int, onEnd func()) {
	write, remainingSize := &Write{Transfer: d.OpenTransfer(spec)}, spec.Size
	var requestNext func()
	write.OnGrant = func() { d.readyWriters = append(d.readyWriters, requestNext) }
	requestNext = func() {
		*sentSize, remainingSize = *sentSize+write.Size, remainingSize-write.Size
		if write.Size = min(remainingSize, MaxWriteSize); write.Size == 0 {
			d.CloseTransfer(write.Transfer)
			onEnd()
		} else if d.RequestWrite(d.now, write) {
			write.OnGrant()
		}
	}
	write.OnGrant()
}

// repeatTransfers starts clientCount clients that repeat spec, and returns their total bytes.
func (d *linkDriver) repeatTransfers(clientCount int, spec TransferSpec) *int {
	var sentSize int
	var restart func()
	restart = func() { d.startTransfer(spec, &sentSize, restart) }
	for range clientCount {
		restart()
	}
	return &sentSize
}

func (d *linkDriver) runUntil(isDone func() bool) {
	for !isDone() {
		if wakeTime := d.Advance(d.now); len(d.readyWriters) == 0 {
			d.now = wakeTime
		}
		writers := d.readyWriters
		d.readyWriters = nil
		for _, writer := range writers {
			writer()
		}
	}
}

func (d *linkDriver) runFor(duration time.Duration) {
	endTime := d.now.Add(duration)
	d.runUntil(func() bool { return d.now.After(endTime) })
}

func (d *linkDriver) measureTransfer(spec TransferSpec) time.Duration {
	startTime, isDone := d.now, false
	d.startTransfer(spec, new(0), func() { isDone = true })
	d.runUntil(func() bool { return isDone })
	return d.now.Sub(startTime)
}

func newPublicSpec(class Class, size int) TransferSpec {
	return TransferSpec{Class: class, DepotIndex: Public, Size: size}
}

func TestFloodsLeaveNineTenthsToTheRoundAndStarveNobody(t *testing.T) {
	link := newLinkDriver()
	link.getQueueingDelay = func() time.Duration {
		link.controller.capacity = testCapacity
		return 0
	}
	sizes := map[string]*int{
		"round":   link.repeatTransfers(12, TransferSpec{Class: ClassReplica, Size: 2e6}),
		"genesis": link.repeatTransfers(500, newPublicSpec(ClassBackground, 2e6)),
		"heads":   link.repeatTransfers(500, newPublicSpec(ClassControl, 2000)),
		"model":   link.repeatTransfers(500, newPublicSpec(ClassPublication, testModelSize)),
		"sums":    link.repeatTransfers(16, TransferSpec{Class: ClassPublication, DepotIndex: 2, Size: testModelSize}),
		"repair":  link.repeatTransfers(64, TransferSpec{Class: ClassBackground, DepotIndex: 3, Size: 2e6}),
	}
	link.runFor(10 * time.Second) // The allowances end.
	for _, size := range sizes {
		*size = 0
	}
	link.runFor(time.Minute)
	totalSize := 0
	for _, size := range sizes {
		totalSize += *size
	}
	for name, weight := range map[string]float64{"round": 100, "genesis": 3, "heads": 3, "model": 1, "sums": 1, "repair": 1} {
		if actual, expected := float64(*sizes[name])/float64(totalSize), weight/109; actual < 0.95*expected || actual > 1.05*expected {
			t.Errorf("%s has %.4f of the link, expected %.4f", name, actual, expected)
		}
	}
}

// Each update is sent to four holders, and its unit downloads at least as many bytes.
func TestReadersKeepUpWithSaturatedRoundsOnlyIfContentExpires(t *testing.T) {
	const period, updateCost = 20 * time.Second, 5
	for _, test := range []struct {
		hasExpiry    bool
		busyDuration time.Duration
		isStarved    bool
	}{{true, period, true}, {false, period, false}, {true, period / 3, false}} {
		link := newLinkDriver()
		link.SetRoundParameters(RoundParameters{Period: period, SampleSize: 1, StoreCount: 1, HasExpiry: test.hasExpiry})
		readSize := link.repeatTransfers(16, newPublicSpec(ClassBackground, 250e3))
		roundSize := link.repeatTransfers(12, TransferSpec{Class: ClassReplica, Size: 250e3})
		for range 3 {
			link.StartRound(testModelSize)
			*readSize, *roundSize = 0, 0
			link.runFor(test.busyDuration)
		}
		fraction := float64(*readSize) / float64(*roundSize)
		if test.isStarved && (fraction < 1.0/updateCost || fraction > 0.3) || !test.isStarved && fraction > 0.04 {
			t.Errorf("%+v: readers got %.3f of the bytes of the round", test, fraction)
		}
	}
}

func TestEveryClassUsesAnIdleLinkFully(t *testing.T) {
	for class := ClassControl; class <= ClassDownload; class++ {
		for _, depotIndex := range []int{Public, 6} {
			duration := newLinkDriver().measureTransfer(TransferSpec{Class: class, DepotIndex: depotIndex, Size: 4 * testCapacity})
			if seconds := duration.Seconds(); seconds < 3.8 || seconds > 4.2 {
				t.Errorf("class %d of depot %d took %s, expected 4s", class, depotIndex, duration)
			}
		}
	}
}

func TestDownloadsStartOnlyAsFastAsTheLinkFinishesThem(t *testing.T) {
	link := newLinkDriver()
	startedCount, finishedCount := 0, 0
	for range 1000 {
		for link.TryStartDownload(link.now, 2e6, false) {
			startedCount++
			link.startTransfer(TransferSpec{Class: ClassDownload, Size: 2e6}, new(0), func() { finishedCount++ })
		}
		link.runFor(10 * time.Millisecond)
	}
	if finishedCount < 120 || startedCount > finishedCount+maxWaitingDownloads+1 {
		t.Errorf("%d downloads started and %d finished in 10 s", startedCount, finishedCount)
	}
}

func TestDownloadsLeaveTheLinkToWaitingUploads(t *testing.T) {
	link, startedCount := newLinkDriver(), 0
	for range 1000 {
		for link.TryStartDownload(link.now, 250e3, true) {
			startedCount++
		}
		link.now = link.now.Add(10 * time.Millisecond)
	}
	if startedCount < 210 || startedCount > 230 {
		t.Errorf("%d downloads of a hundredth of a second started in 10 s, expected 220", startedCount)
	}
}

func TestReplicasGetThreeQuartersBesideDownloadsThatFinishInOrder(t *testing.T) {
	link := newLinkDriver()
	link.measureTransfer(newPublicSpec(ClassBackground, 1e6))
	var order []int
	for index, class := range []Class{ClassDownload, ClassDownload, ClassReplica, ClassReplica, ClassReplica, ClassReplica} {
		link.startTransfer(TransferSpec{Class: class, Size: map[Class]int{ClassDownload: 2e6, ClassReplica: 1.3e6}[class]}, new(0), func() { order = append(order, index) })
	}
	link.runUntil(func() bool { return len(order) == 6 })
	if expected := []int{2, 3, 4, 5, 0, 1}; !slices.Equal(order, expected) {
		t.Errorf("transfers finished in the order %v, expected %v", order, expected)
	}
}

func TestReaderOvertakesAFlood(t *testing.T) {
	otherAddress := newPublicSpec(ClassBackground, 2e6)
	otherAddress.Address = netip.MustParsePrefix("192.0.2.1/32")
	for name, spec := range map[string]TransferSpec{"small response": newPublicSpec(ClassBackground, 1000), "other address": otherAddress} {
		link := newLinkDriver()
		link.repeatTransfers(500, newPublicSpec(ClassBackground, 2e6))
		link.runFor(2 * time.Minute)
		if duration := link.measureTransfer(spec); duration > 300*time.Millisecond {
			t.Errorf("%s took %s behind 40 s of other responses, expected at most 300ms", name, duration)
		}
	}
}

func TestNewModelGoesBeforeTheRoundAndReadersOfTheOldOne(t *testing.T) {
	link := newLinkDriver()
	link.repeatTransfers(400, TransferSpec{Class: ClassDownload, Size: 2e6})
	for range 500 {
		link.startTransfer(newPublicSpec(ClassPublication, testModelSize), new(0), func() {})
	}
	link.runFor(10 * time.Second)
	link.StartRound(testModelSize)
	if duration := link.measureTransfer(newPublicSpec(ClassPublication, testModelSize)); duration > 330*time.Millisecond+flushDuration {
		t.Errorf("model took %s, expected the 320ms of an idle link", duration)
	}
}

func TestRepairReadsLeaveTheAllowanceOfADepotToItsSums(t *testing.T) {
	link := newLinkDriver()
	link.repeatTransfers(400, TransferSpec{Class: ClassDownload, Size: 2e6})
	repairSize := link.repeatTransfers(12, TransferSpec{Class: ClassBackground, DepotIndex: 2, Size: 2e6})
	if link.runFor(10 * time.Second); *repairSize > 0.015*10*testCapacity {
		t.Errorf("repair got %d bytes in 10s, expected at most 1.5%% of the link", *repairSize)
	}
	if duration := link.measureTransfer(TransferSpec{Class: ClassPublication, DepotIndex: 2, Size: testModelSize}); duration > 330*time.Millisecond+flushDuration {
		t.Errorf("sum took %s, expected the 320ms of an idle link", duration)
	}
}

func TestCancelledWritesAndTransfersUseNoLinkTime(t *testing.T) {
	link := newLinkDriver()
	for range 5000 {
		write := &Write{Transfer: link.OpenTransfer(TransferSpec{Class: ClassDownload, Size: 1e9}), Size: MaxWriteSize}
		link.RequestWrite(link.now, write)
		link.CancelWrite(write)
		link.CloseTransfer(write.Transfer)
	}
	if duration := link.measureTransfer(TransferSpec{Class: ClassReplica, Size: 2e6}); duration > 100*time.Millisecond {
		t.Errorf("replica took %s, expected at most 100ms", duration)
	}
}

func TestReadersYieldToARoundThatWaitsForTCP(t *testing.T) {
	for delay, expected := range map[time.Duration]float64{targetDelay: minSpareFraction, 0: 1} {
		link := newLinkDriver()
		link.getQueueingDelay = func() time.Duration {
			link.controller.capacity = testCapacity
			return delay
		}
		link.OpenTransfer(TransferSpec{Class: ClassReplica, Size: 2e6})
		size := link.repeatTransfers(500, newPublicSpec(ClassBackground, 2e6))
		link.runFor(time.Minute)
		if actual := float64(*size) / 60 / testCapacity; actual < 0.9*expected || actual > 1.2*expected {
			t.Errorf("readers have %.2f of a link with a queue of %s, expected %.2f", actual, delay, expected)
		}
	}
}

// The link is idle between the writes of a reader that TCP limits.
func TestSlowModelReaderUsesItsAllowanceAndStarvesNoOtherReader(t *testing.T) {
	link := newLinkDriver()
	link.OpenTransfer(TransferSpec{Class: ClassReplica, Size: 2e6})
	for range publicModelAllowance*testModelSize/MaxWriteSize + 1 {
		link.controller.capacity = testCapacity
		link.measureTransfer(newPublicSpec(ClassPublication, MaxWriteSize))
		link.now = link.now.Add(2 * computeDuration(MaxWriteSize, testCapacity))
	}
	if allowance := link.shares[publicationShare].allowance; allowance > 0 {
		t.Errorf("allowance is %d bytes, expected none", allowance)
	}
	if duration := link.measureTransfer(newPublicSpec(ClassBackground, 1000)); duration > 100*time.Millisecond {
		t.Errorf("read took %s, expected at most 100ms", duration)
	}
}

func TestThrottledReadersBuildUpNoPriority(t *testing.T) {
	link := newLinkDriver()
	link.repeatTransfers(12, TransferSpec{Class: ClassReplica, Size: 2e6})
	link.repeatTransfers(500, newPublicSpec(ClassBackground, 2e6))
	for depotIndex := range 4 {
		link.repeatTransfers(4, TransferSpec{Class: ClassBackground, DepotIndex: depotIndex, Size: 2e6})
	}
	link.runFor(time.Minute)
	for range 10 {
		if duration := link.measureTransfer(TransferSpec{Class: ClassControl, DepotIndex: 6, Size: 400}); duration > 20*time.Millisecond {
			t.Fatalf("probe took %s, expected at most 20ms", duration)
		}
	}
}

func TestLargeResponseIsNotStarvedBySmallerOnesOfItsAddress(t *testing.T) {
	link := newLinkDriver()
	link.repeatTransfers(12, newPublicSpec(ClassBackground, 2e6))
	link.runFor(10 * time.Second)
	if duration := link.measureTransfer(newPublicSpec(ClassBackground, testModelSize)); duration > 2*time.Second {
		t.Errorf("model took %s behind 1 s of blobs, expected at most 2s", duration)
	}
}
