package store

import "time"

// publicationPriorityDuration is how long after a cutoff blob readers are paced, unless the
// round finishes earlier. A stalled round does not slow its own audit.
const publicationPriorityDuration = 5 * time.Second

// maxPlainConnections limits the plain listener, so that it cannot take the descriptors of
// the TLS listener.
const maxPlainConnections = 2048
