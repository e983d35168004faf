# Intact networks failed behind ordinary infrastructure

Four reports had one cause: the code assumed that whatever stands between it and its data behaves like a store on ext4.

## A cache outlives its network

`/v1/blocks/1/2` was immutable for a year, and named no network. Behind the cache of a pilot, the audit of an intact new network ended with a verification failure.

| Option | Result |
| --- | --- |
| A path prefix with the network ID | Every static archive and every store of 0.4.0 would answer 404. |
| A request header and `Vary` | Several CDNs ignore `Vary` or stop caching. |
| The query `network=TAG`, refused if it differs | A wrong genesis file would give a refusal, which a hostile store can also send, in place of today's verified diagnosis. |
| **The query, with a year's lifetime only if it matches** | Chosen. Static servers ignore it, and a response for another network is cached for 1 s. |

Paths with a content hash stay immutable without the tag. Readers that send no tag, such as the explorer and readers of C2SP tiles, now get 1 s for the other paths.

## An archive on a web server

The archive's reader was an `http.RoundTripper` below the client's transport. That had two effects. Its errors were plain text, so a 429, 502 or 503 for an index, page or segment was final. And a whole segment was downloaded inside one `RoundTrip`, so the timeout for the response header ran while bytes arrived. It is now `archive.Adapter` above the transport, and each file is a request of its own.

- A pack is resumed at its offset, with `Range` or by skipping. Each byte of progress renews its retries.
- The minimum rate exists so that another source can take over. With one mirror there is none, so only a stall ends a response.
- The first fix left one case of the test failing: a body that is truncated after 80 s. The retry window of 10 s had started with the request. A single source now gets three repetitions after an interruption, whatever the time.
- RFC 9110 lets a server choose any coding if `Accept-Encoding` is absent, and Go omits the header when its transparent gzip is off. Transparent gzip would lose `Content-Length` and ranges, so readers ask for `identity`, and name a compression as the cause. The first version refused every other `Content-Encoding`, and so an intact archive that 0.4.0 read from an nginx with the header `aws-chunked`. Object stores serve the header as it was uploaded, and all content is verified anyway.
- The Python auditor took any failure to read the index for "this is an export", and then reported a missing head. Only a missing index means that now.

The test in virtual time hung at first: waiters for a shared download held a `sync.Mutex`, which also ignored their cancellation. It is a semaphore now.

## A URL as a path

`archive --output s3://bucket/name` wrote to a local directory `s3:`. Checking in the file layer is too late, because `filepath.Join` has cleaned the second slash away. The check is therefore at the three places where text becomes a path: operands and flags whose usage names a `FILE`, `DIR` or `PATH`; TOML keys that end in `_file` or `_directory`; and the directories that the public packages take.

## A ballast without space

On OpenZFS, `fallocate` succeeds and reserves nothing. Always writing the 64 MiB would cost each start of each store that much. `vfs.ReserveSpace` therefore compares `st_blocks` after the call, and writes only if they fall short. It writes random bytes, because ZFS compresses zeros away. This was tested with an ineffective `fallocate` on ext4, not on ZFS.
