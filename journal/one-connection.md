# One connection per sampled unit

## Problem

A sampled unit held a TLS poll at three depots, and opened a further connection whenever a timer expired. The
[phase tables](phase-tables.md) show 3 connections per sampled unit in Default, 6.6 in Large and 9 in Storm. There
90,000 polls exceeded the 9,700 descriptors of each of seven stores, and one store admitted 51,000 openings while
units abandoned 57,000 in its queue.

## Decision

A unit waits in a store's queue with a datagram, and connects when the store invites it.
