# Power loss and separate kernels

## Question

Do the guarantees hold when hosts lose their unsynced writes, and when each node has its own kernel,
clock and network stack?

One machine cannot show that. A killed process leaves its writes in the page cache, so every test with
real processes would pass if no sync reached the kernel. The simulator drops unsynced sectors, but
from a model of a disk, below which the real I/O code never runs. All local nodes also share one
clock, and their TLS has only crossed loopback.

The smallest cluster that answers it has four VMs: three replica nodes, and one host for the manager,
the controller and the client.
