package shaping

import "time"

const (
	// PayloadBytesPerMegabit is the TCP payload per second of a 1 Mbit/s line. A real
	// 1,000 Mbit/s link was measured at 112 MB/s.
	PayloadBytesPerMegabit = 112_000
	// maxSegmentSize is the most that one connection transfers before the next one's turn.
	// It holds one TLS record.
	maxSegmentSize = 17 << 10
	// tlsAlertSize is the largest write that delays only later ones, as in a kernel's buffer. An http.Server that stops
	// sends alerts with its mutex held, and a wait for that mutex stops a virtual clock.
	tlsAlertSize = 24
	// burstSize lets a link make up for timers that fire late.
	burstSize = 256 << 10
	// maxDatagramQueueDelay is the queue of a router. Connections wait instead, as TCP would.
	maxDatagramQueueDelay = 250 * time.Millisecond
	// receiveBufferSize keeps the kernel from accepting a whole upload ahead of the link.
	receiveBufferSize = 64 << 10
)

const (
	// diskChunkSize is the amount by which concurrent fsyncs take turns.
	diskChunkSize = 64 << 10
	// maxDiskRequestSize is the size of the requests into which a kernel merges sequential writes.
	maxDiskRequestSize = 512 << 10
	// diskBurstDuration is the idle time that a disk makes up for, so that late timers cost no rate.
	diskBurstDuration = 5 * time.Millisecond
)
