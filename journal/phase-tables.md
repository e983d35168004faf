# Phase tables on separate machines

## The question

How does the main job run at full size, and where are the limits of the National, Large and Storm workloads? One machine cannot say. Its 32 cores hold all fourteen daemons and the fleet, so the processors bind there, while the targets assume that each depot has 8 cores and a link of 1,000 Mbit/s. A million simulated units alone need about 80 cores and 150 GB.

The smallest setup that answers it has seven depot machines with 8 cores, four such load machines for Default and Large, and ten for National and Storm.
