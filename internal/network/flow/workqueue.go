package flow

import "container/list"

// workQueue holds the waiting requests of one Work. Its addresses take turns, so a flood delays only itself.
type workQueue struct {
	// turns and byAddress hold the same *addressQueue values, none of which is empty.
	turns        list.List
	byAddress    map[any]*addressQueue
	requestCount int
}

type addressQueue struct {
	requests list.List
	address  any
	turn     *list.Element
}

// getFirst returns the next request of address, or nil.
func (q *workQueue) getFirst(address any) *AdmissionRequest {
	if q.requestCount == 0 || q.byAddress[address] == nil {
		return nil
	}
	return q.byAddress[address].requests.Front().Value.(*AdmissionRequest)
}

// takeTurn returns the next address of a queue that is not empty.
func (q *workQueue) takeTurn() (address any) {
	q.turns.MoveToBack(q.turns.Front())
	return q.turns.Back().Value.(*addressQueue).address
}

// insertRequest appends added to the requests of its address, before the last ones that it overtakes.
func (q *workQueue) insertRequest(added *AdmissionRequest, overtakes func(*AdmissionRequest) bool) {
	if q.byAddress == nil {
		q.byAddress = map[any]*addressQueue{}
	}
	queue := q.byAddress[added.Address]
	if queue == nil {
		queue = &addressQueue{address: added.Address}
		queue.turn, q.byAddress[added.Address] = q.turns.PushBack(queue), queue
	}
	previous := queue.requests.Back()
	for previous != nil && overtakes(previous.Value.(*AdmissionRequest)) {
		previous = previous.Prev()
	}
	if added.queue = queue; previous == nil {
		added.element = queue.requests.PushFront(added)
	} else {
		added.element = queue.requests.InsertAfter(added, previous)
	}
	q.requestCount++
}

func (q *workQueue) removeRequest(removed *AdmissionRequest) {
	queue := removed.queue
	if queue.requests.Remove(removed.element); queue.requests.Len() == 0 {
		q.turns.Remove(queue.turn)
		delete(q.byAddress, queue.address)
	}
	removed.queue, removed.element = nil, nil
	q.requestCount--
}
