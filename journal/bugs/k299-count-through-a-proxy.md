# K299: a proxy counted more traffic than the unit

**Found by** a model tester of the clients, as a lead. It was the proxy's error.

Through a proxy of 40 KB/s, a unit counted 1.99 MB and the proxy 2.78 MB. That proxy counted each chunk before it waited for its turn, also for connections that the unit closed meanwhile. With a second counter after the delivery, a slow unit had 2,322,648 bytes queued, 1,813,162 delivered and 1,830,046 counted. Three other units counted under 1% more than was delivered.
