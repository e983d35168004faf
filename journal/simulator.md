# One simulator for users, calibration and studies

## Problem

A data scientist could not see whether federation helps. The only simulator was in the benchmark
binary, and ran PyTorch models through a protocol of its own. That protocol prepared the inputs a
second time and got them wrong: `evaluate` had 216 rows and `predict` 744, so a model with a loss of
0.089 was reported at 0.116. `calibrate` had a third round loop. The ordinary trainer command starts
PyTorch for each request, which takes seconds, and 300 rounds at 675 stops need about 70,000 requests.

## Trainers that stay running

Results must equal those of a new process, and scripts must not change. Times are for ten steps on
20,000 parameters, without reading data, in a virtual machine whose page faults are slow.

| Option | Per request | Result |
| --- | --- | --- |
| Call the functions again in one process | 5 ms | Rejected: a module's optimizer, cache, counter or generator carries over, and no reset covers arbitrary globals |
| Fork at `run_trainer` | 1,840 ms | The first optimizer imports `torch._dynamo` in every fork |
| Fork after that import | 79 ms | |
| Fork after one optimizer step | 66 ms | Of which 49 ms copy and free page tables |
| The same with the heap in huge pages (`MADV_COLLAPSE`) | 41 ms | Chosen |

A fork alone is wrong in three ways. Python reseeds `random` in a child, which breaks a seeded
script, while torch and NumPy repeat their draws, which correlates the stops of an unseeded one; so
`run_trainer` restores the seeded generators and seeds the others from the request. Forks share file
offsets, which are restored. And a fork lacks the threads of OpenMP or CUDA, so a process with
threads makes no offer. A script that reads the request before `run_trainer` would serve every stop
with the first one's data. It is therefore started while no request file exists, fails, and falls
back to one process per request.

Units do not accept the offer: one request an hour does not pay for 300 MB of resident memory.

## Fewer requests

With the example's data preparation, a request costs 50 to 70 ms of CPU time, so 72,000 of them would
take all of the ten minutes on eight cores. Three fifths were side runs: each stop alone, and the runs
without noise and without encoding. For a trainer command, each is now limited to 7,200 training
requests, and the two runs branch off the federation, at most halfway. With the built-in network and
`1bit` on Montevideo, for two seeds:

| Branch round | Cost of the noise | Cost of the encoding |
| --- | --- | --- |
| 0 | 0.59%, 0.88% | 0.012%, 0.046% |
| 148 | 0.53%, 0.83% | 0.009%, 0.028% |

The whole run then took 8 min 37 s on eight cores, and 13 min 43 s while other work took half of them.
Half of its CPU time is in the kernel, for about 3,200 page faults per request. Both runs printed the
same result.

## The baseline of the gain

Against the same network trained at each stop alone (0.0877 without the guard, 0.0870 with it),
federation seemed to gain 1.4% in Montevideo. The guard's own linear model, which every stop has
anyway, reaches 0.0858, as does the federated forecast. The sentence therefore uses the better of the
two. That also keeps an undertrained baseline of a trainer command from inflating the gain.

The first reference for the cost of the encoding used `int8` updates and exact downloads. For the
built-in network that was the same run, with a cost of exactly zero. The reference now adds the
clipped deltas to the sum, so that it shares the adaptive bound and the coordinate limit but no quantizer.
