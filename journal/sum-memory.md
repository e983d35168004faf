# Memory of the sums of many holder sets

## Problem

With 205 million parameters and a full sample on separate machines, stores peaked at 3.6 to 5.0 GB. The goal is 3.0 GB.
One round had 21 holder sets.

## Method

The model had 11.9 million parameters, a 17th, and each limit in bytes on sums and patches was divided by 17 in both builds.
All seven depots were healthy, and 1,400 units were sampled. Everything ran on three cores of an overloaded machine, so only 617 updates
were saved before the change, in 21 sets, and 677 after it, in 20. Each build ran once. The live heap is the largest that
`GODEBUG=gctrace=1` printed. The breakdown is from the largest sampled heap profile of two stores.

| MB | Before | After |
| --- | --- | --- |
| Encoded sums | 85, 73 | 47, 35, with the downloaded ones that stay in memory |
| Copies of the running sums | 57, 57 | 0 |
| Downloaded sums | 23, 23 | Not among the largest entries |
| Lanes of the sums in progress | 23, 23 | 9, 23 |
| All of `publication` and `runningsums` | 206, 192 | 69, 65 |
| Live heap of the seven stores | 236 to 278 | 142 to 163 |
| Peak resident memory, with a soft limit of 300 MiB | 355 to 447 | 335 to 351 |

The remaining 40 to 100 MB do not belong to the aggregation. Multiplied by 17, the aggregation had 3.3 to 3.5 GB, which explains most of the
peak at full size, and now has 1.1 to 1.2 GB. That is an extrapolation. The changes were not measured one by one.
Publication took 17.6 s before and 9.7 s after, which on this machine shows no more than that nothing stalls.

## Causes and changes

- **A store requested its own running sum as it would a sibling's**, which copied it into a response. The copy became
  the complete sum, so each of up to 15 sets was in memory twice. The only store of a depot now shares one buffer.
- **Each set kept about a byte per parameter**, as a sum or as fetched blobs. `runningsums.Spool` keeps 512 MiB of those
  in memory and the others in cache files, which are checksummed and never synced. Sums read their parts by tile.
  A model of the default size writes no file, and the total is always in memory.
- **Nothing limited extended sums or downloads**, and four assemblies ran at any size. They now share 1 GiB, and downloads 512 MiB.

| Rejected option | Reason |
| --- | --- |
| Add each sum to the total and drop it | Other depots download it until five have signed the total, and a later speculation extends it. |
| Map the files | Mapped pages are resident too, and a read error is a signal. |
| Reference counts for the files | Passes, aggregations, offers and slow responses share a sum. `runtime.AddCleanup` needs no owner. |
| Less headroom for the collector | It is a sixth of the live memory. |

## What remains

- Patch encoders and the running sums of siblings [now have limits in bytes](tuning.md#each-change). A store's subtotal stays in memory.
- A store keeps a sum in memory if its file would take the space of the next model or of a round's blobs. The first version
  checked only the reserve of model files. The tests of `publication` with a memory limit of zero showed that it then refused updates.
- A damaged file of a running sum is dropped. If that of a complete sum is damaged, the store downloads the total that three other depots sign.
