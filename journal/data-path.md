# CPU and memory of the data path

This follows [compact-bottlenecks.md](compact-bottlenecks.md).
