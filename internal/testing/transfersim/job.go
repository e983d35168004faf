package transfersim

import (
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// job is the upload and replication of one blob at an entry store.
type job struct {
	*store
	upload   *attempt
	state    flow.Job
	transfer *flow.Transfer
	// admission is the first write of transfer.
	admission                        flow.Write
	streams                          []*connection
	isAdmitted, hasStarted, hasEnded bool
}

// serveUpload queues an upload of which witnesses hold segments.
func (d *store) serveUpload(upload *attempt, witnesses protocol.DepotSet) {
	if running := upload.unit.jobs[d.depotIndex]; running != nil {
		running.upload.onDisconnect()
	}
	if upload.unit.jobs[d.depotIndex] != nil {
		d.sendMessage(&d.host, &upload.unit.host, func() { upload.sendBlob(d.countSegments()) })
		return
	}
	j := &job{store: d, upload: upload}
	j.state = flow.Job{
		BlobSize: d.ContentSize, HolderCount: holderCount, HeldCount: j.countHeld(),
		PreferredDepots: flow.SelectPreferredDepots(d.depotIndex, holderCount, witnesses),
		OnAdmit:         func() { d.scheduleEvent(0, j.requestLink) },
		OnStream:        func(depotIndex int) { d.scheduleEvent(0, func() { j.offerBlob(d.stores[depotIndex]) }) },
	}
	j.transfer = d.link.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica, Size: j.state.GetAdmissionSize()})
	upload.unit.jobs[d.depotIndex] = j
	upload.onDisconnect = func() {
		if !j.hasStarted || j.countHeld() < d.countSegments() {
			j.endJob()
		}
	}
	upload.onAccept = j.startStreams
	d.replication.AddJob(d.now, &j.state)
	if tactic := d.getTactic(upload.unit, RoleEntry); tactic != nil {
		d.scheduleEvent(tactic.GrantDelay, j.grantUpload)
	}
}

func (j *job) countHeld() int { return j.upload.unit.heldCounts[j.depotIndex] }

func (j *job) requestLink() {
	if j.admission.Transfer = j.transfer; j.hasEnded {
		return
	}
	j.requestWrite(&j.admission, func() {
		if j.hasEnded {
			return
		}
		j.replication.StartJob(j.now, &j.state)
		if j.isAdmitted = true; j.getTactic(j.upload.unit, RoleEntry) == nil {
			j.grantUpload()
		} else {
			j.startStreams()
		}
	})
}

// startStreams is called when the unit has accepted its grant.
func (j *job) startStreams() {
	if j.isAdmitted && !j.hasStarted && !j.hasEnded {
		j.hasStarted = true
		j.forwardSegments()
	}
}

func (j *job) grantUpload() {
	heldCount := j.countHeld()
	j.sendMessage(&j.host, &j.upload.unit.host, func() { j.upload.sendBlob(heldCount) })
}

func (j *job) forwardSegments() {
	if j.hasStarted {
		j.replication.RecordUpload(j.now, &j.state, j.countHeld())
	}
	for _, stream := range j.streams {
		stream.sendSegments()
	}
}

func (j *job) offerBlob(holder *store) {
	owner := j.upload.unit
	stream := &connection{
		simulation: j.simulation, sender: &j.host, receiver: &holder.host, link: j.store, transfer: j.transfer, getLimit: j.countHeld,
		tactic: func() *Tactic { return holder.getTactic(owner, RoleHolder) },
		onSend: func() { j.state.RecordSend(j.now, holder.depotIndex) },
		onArrival: func(segmentIndex int) {
			holder.receiveSegment(owner, segmentIndex)
			j.acknowledgeSegments(holder)
		},
	}
	j.sendMessage(&j.host, &holder.host, func() {
		stream.nextIndex = owner.heldCounts[holder.depotIndex]
		j.sendMessage(&holder.host, &j.host, func() {
			j.state.RecordAck(j.now, holder.depotIndex, stream.nextIndex)
			j.streams, stream.isClosed = append(j.streams, stream), j.hasEnded
			j.scheduleEvent(stream.tactic().getGrantDelay(), stream.sendSegments)
		})
		j.acknowledgeSegments(holder)
	})
}

// acknowledgeSegments sends the proof or the attestation of holder.
func (j *job) acknowledgeSegments(holder *store) {
	owner := j.upload.unit
	heldCount := owner.heldCounts[holder.depotIndex]
	if heldCount < j.countSegments() {
		j.sendMessage(&holder.host, &j.host, func() {
			j.state.RecordAck(j.now, holder.depotIndex, heldCount)
			j.sendMessage(&j.host, &owner.host, func() { j.upload.receiveProof(holder.depotIndex, heldCount) })
		})
		return
	}
	j.scheduleEvent(holder.getTactic(owner, RoleHolder).getSegmentDelay(heldCount, heldCount), func() {
		j.sendMessage(&holder.host, &j.host, func() {
			if j.replication.EndStream(j.now, &j.state, holder.depotIndex, flow.OutcomeAttested) {
				j.endJob()
				j.scheduleEvent(commitDelay+j.getTactic(owner, RoleEntry).getSegmentDelay(heldCount, heldCount), owner.receiveReceipt)
			}
		})
	})
}

func (j *job) endJob() {
	if j.hasEnded {
		return
	}
	j.hasEnded, j.upload.unit.jobs[j.depotIndex] = true, nil
	j.replication.RemoveJob(j.now, &j.state)
	for _, stream := range j.streams {
		stream.closeConnection()
	}
	j.link.CancelWrite(&j.admission)
	j.link.CloseTransfer(j.transfer)
}
