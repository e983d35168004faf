# Archives in object storage

**Problem.** An archive was a local directory with an `flock`, and `--output s3://...` was refused. A bucket has atomic objects and conditional writes, but no lock, no rename and no write at an offset.

## Library

Each row is a program that links put, get and list, against one with only `net/http`. Heap is what the packages allocate at their initialization (`GODEBUG=inittrace=1`), which every unit pays because there is one binary.

| Library | Binary | Heap | Settings |
| --- | --- | --- | --- |
| minio-go 7.4.1 | +2.7 MB | +0.43 MB | The caller passes the endpoint, the region and the transport, and assembles the chain of credentials |
| aws-sdk-go-v2 (s3 1.116.1, config 1.33.26) | +6.6 MB | +0.79 MB | One call reads variables, profiles, endpoint, region and CA bundle as the AWS CLI does. Chosen. |

In the product, built as for a release:

| | Before | After |
| --- | --- | --- |
| Binary | 30.5 MB, 11.4 with gzip | 34.6 MB, 12.7 with gzip |
| Resident memory of three devnet units after five rounds | 31.4 MB each, 8.4 anonymous | 34.4 to 34.5 MB, 9.1 to 9.4 anonymous |

Neither `client` nor `audit` links it: the command injects `MirrorTransports` and `ArchiveStorage`. The first draft opened the bucket inside `audit.Export`, which the test of the public packages' dependencies forbids.

## Layout

The keys equal the local paths. Naming each version of a tile, a page and the index separately would make every object immutable, but readers would need a listing, which a web server lacks, and both auditors a second format.

## Two writers

| Option | Why not |
| --- | --- |
| A lease in the object `lock` | A killed writer's successor waits for its expiry, and a paused writer's late `PutObject` still arrives |
| A fencing token, checked before each write | A condition covers only the object that is written. A late index can land after the successor has shortened a page that it needs. |
| A conditional write of the index alone | The loser has already replaced the last page and tile with shorter ones |
| No exclusion; every write commutes or is conditional | Chosen |

- Objects, models, packs and segments follow from the ledger and the task, so they are written unconditionally.
- Pages and tiles only grow, by read, merge and conditional write. Tiles used to be cut after the appended hash.
- The index replaces only the one that its writer knows. A writer that finds its own new index there has lost a response, and succeeds.
- Packs and segments do not name their task, and an export's head hides an index. `lock` therefore reserves the prefix for one kind, task and network.
- An export ends with two objects that must match. A conditional write of `lock` decides both, and any writer copies them. Deleting `lock` afterwards would let a third writer recreate its old ETag, so it stays.

The test pauses one writer at each such write, runs a second with another head, start or kind, and then delivers the late write. Removing any one of the five guards (page, tile, index, reservation, commit) fails it.

## Transfers

Blobs arrive in any order, so a pack passes through a scratch file. The SDK's retryer waits through outages, so that a throttled part is repeated alone. Its read timeout counts from the last byte received, and would end a slow upload; a connection's deadline follows both directions instead.

Peak resident memory for one round with a pack of 1.4 GB, on 32 cores: writing takes 427 MB to a directory and 626 MB to a bucket, and auditing 393 and 391 MB.

The times are in [docs/archives.md](../docs/archives.md#object-storage). They come from a busy machine; none was taken on a quiet one or over a real link.

With real processes and a devnet, seven `SIGKILL`s of the writer, two writers at once and a `SIGKILL` of the server left an archive of 23 rounds that both auditors passed. A server stopped for 135 s delayed a running writer and no more; a new writer gave up after 15 s, and a reader after 60 s.

**Multipart uploads.** If the response to the completion is lost, its repetition may get `NoSuchUpload`. The whole upload is then repeated, since an object of that name may be an earlier, damaged one. The transfer manager replaces the cause of an abort with the text of the abort's own error, so that error is ignored.

**A wrong guess.** A new export has no blobs to reuse, so skipping their lookup seemed to save a request each. But an export downloads its content first and reads it back for the audit, and the test of expiry failed.

**SeaweedFS 4.18** serializes conditional writes of one key with a lock that it retries once a second, and delays some of its first writes until about 15 s after its start.

## Segments above 256 MiB

The blocks of a round were one file in memory, and a larger one ended the archive for good. A chain of parts of bounded size would make a reader walk it to find the last header. Instead, each range after the first 64 MiB is its own segment, at a height that a reader computes, and is written during the replay. A range has at most 132 MiB. Two writers may split at different ranges, because certificates differ, but each writes its parts before its first segment.

One round of 520,000 blocks, 289 MB: the earlier writer failed at 2,059 MB of memory. It now takes 527 MB and 6,240 files, and its audit 685 MB. The log's hashes of a round still stay in memory until its commit.
