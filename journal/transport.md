# Transport

## Detecting a stalled transfer

Links range from 0.1 to 1,000 Mbit/s, so no total timeout suits a 2 MB transfer. A transfer fails when
it stops making progress, measured by completed reads and writes.

The first version measured the kernel's buffer instead of the link. With a receiver reading 1 MB/s on
loopback, writes paused for up to 1.5 s, and the last one returned 3.8 s before the receiver had the
data. `TCP_NOTSENT_LOWAT` at 128 KiB cut these to 0.14 s and 0.25 s. Four senders reached 1,100 to
2,600 MB/s with it and 1,600 to 2,600 MB/s without, in six runs each on a loaded machine, which is too
noisy to show a small cost.

## The connection limit

| Option | Assessment |
| --- | --- |
| Stop accepting at the limit | A flood that arrives first locks out depots and units alike. |
| A limit per address | Thousands of honest units share one carrier address with any attacker among them. |
| Evict the oldest anonymous connection of the busiest address | Chosen. |

A connection becomes protected with its first request under a depot key or a signed upload, up to a
limit per key. Protecting it in `VerifyConnection` would be wrong: Go calls that before the client has
proven possession of its key. Until its first request, an honest client that shares the flood's address
survives one cycle of the queue. A long poll for the next round is anonymous, so a flood from its own
address can make it reconnect. The limit does not bound the CPU that handshakes use.

## Fewer system calls

`crypto/tls` makes one system call per 16 KiB record. A client connection that collected eight records
per call was built and measured with `go test ./internal/network/transport/httpserver -bench Upload -cpu 4`, in six
alternating runs on a heavily loaded machine. Sender and receiver together used 1.67 to 1.89 CPU seconds
per GB instead of 1.85 to 1.99; AES-GCM is a third of that, and the kernel 40%. The gain of 7% is about
2 CPU seconds in a full round, and nothing where links bind, so the 80 lines were removed again. They are
in commit f6d3e31.
