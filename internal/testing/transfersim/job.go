package transfersim

import (
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
)

// job is the upload and replication of one blob at an entry store, as replication.Job.
type job struct {
	*store
	upload *attempt
	state  flow.Job
	// transfer is nil until the first segment.
	transfer *flow.Transfer
	offers   [testcommittee.DepotCount]*offer
	request  flow.AdmissionRequest
	hasEnded bool
}

// serveUpload queues an upload. isResumed is set if the unit has sent segments to another depot.
func (d *store) serveUpload(upload *attempt, isResumed bool) {
	owner, j := upload.unit, &job{store: d, upload: upload}
	j.state = flow.Job{SegmentCount: d.countSegments(), HolderCount: holderCount, OnWork: j.enqueueOffer}
	upload.onSegment = j.recordUpload
	upload.onDisconnect = func() {
		if j.transfer == nil || j.countHeld() < d.countSegments() {
			j.endJob()
		}
	}
	tryAdmit := func() bool {
		missingCount := d.countSegments() - j.countHeld()
		if owner.admittedDepots.Contains(d.depotIndex) {
			missingCount = 0
		}
		j.state.IsResumed = isResumed || j.countHeld() > 0
		return d.replication.TryAdmit(d.now, &j.state, missingCount)
	}
	if tactic := d.getTactic(owner, RoleEntry); tactic != nil {
		d.scheduleEvent(tactic.GrantDelay, func() { tryAdmit(); j.grantUpload() })
	} else {
		j.request = flow.AdmissionRequest{Work: flow.WorkUpload, TryStart: tryAdmit}
		d.waitForAdmission(&j.request, func() { d.scheduleEvent(0, j.grantUpload) })
	}
}

func (j *job) countHeld() int { return j.upload.unit.heldCounts[j.depotIndex] }

func (j *job) grantUpload() {
	owner, heldCount := j.upload.unit, j.countHeld()
	owner.admittedDepots = owner.admittedDepots.Add(j.depotIndex)
	j.sendMessage(&j.host, &owner.host, func() { j.upload.sendBlob(heldCount) })
}

// recordUpload starts the job, unless an earlier request of the unit has left one with the whole blob.
func (j *job) recordUpload() {
	if running := &j.upload.unit.jobs[j.depotIndex]; j.transfer == nil && !j.hasEnded {
		if j.hasEnded = *running != nil; !j.hasEnded {
			*running, j.transfer = j, j.link.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica})
		}
	}
	if !j.hasEnded {
		j.replication.RecordUpload(j.now, &j.state, j.countHeld())
	}
}

func (j *job) enqueueOffer(depotIndex int) {
	if j.offers[depotIndex] == nil {
		j.offers[depotIndex] = j.selectStream(j.stores[depotIndex]).addOffer(j)
	}
	j.offers[depotIndex].enqueue()
}

func (j *job) receiveAck(depotIndex, segmentCount int) {
	if j.hasEnded || j.offers[depotIndex].hasEnded {
		return
	}
	j.replication.RecordAck(j.now, &j.state, depotIndex, segmentCount)
	if segmentCount < j.countSegments() {
		j.sendMessage(&j.host, &j.upload.unit.host, func() { j.upload.receiveProof(depotIndex, segmentCount) })
	}
}

func (j *job) receiveAttestation(depotIndex int) {
	if j.hasEnded || j.offers[depotIndex].hasEnded {
		return
	}
	j.offers[depotIndex].endOffer()
	if owner := j.upload.unit; j.replication.EndOffer(j.now, &j.state, depotIndex, flow.OutcomeAttested) {
		j.endJob()
		j.scheduleEvent(commitDelay+j.getTactic(owner, RoleEntry).getSegmentDelay(j.countSegments(), j.countSegments()), owner.receiveReceipt)
	}
}

func (j *job) endJob() {
	j.admission.CancelRequest(&j.request)
	if j.hasEnded {
		return
	}
	j.hasEnded = true
	j.replication.EndJob(&j.state)
	for _, offered := range j.offers {
		if offered != nil {
			offered.endOffer()
		}
	}
	if j.transfer != nil {
		j.upload.unit.jobs[j.depotIndex] = nil
		j.link.CloseTransfer(j.transfer)
	}
}
