package emulator

import "time"

const (
	deviceName = "emulated"
	// maxHostCount is the number of host addresses in a /24 network.
	maxHostCount = 254
	// maxOffloadSize limits the consecutive TCP segments that cross a link as one frame. That saves
	// nine tenths of the system calls at an MTU of 1,500 bytes.
	maxOffloadSize = 24 << 10
	// maxQueuedPackets limits the frames in one direction of a link, queued or in flight.
	maxQueuedPackets = 30_000
	// ethernetOverhead is the size of the header, checksum, preamble and gap of one packet.
	ethernetOverhead = 38
	// minSleepDuration is how early a packet may be delivered to save a timer.
	minSleepDuration = 200 * time.Microsecond
)
