# One vhost-user client took the whole limit on mapped memory

A model that tested the frontends, and did not write the code, registered a sparse file of 4 TiB on each of eight connections to one
export. No other volume's guest could then start.

**Cause.** The limit of 4 TiB was for each connection, of which an export has 64, and the process maps 32 TiB.

**Fix.** An export's connections share one limit: 4 TiB, and 256 GiB for the rounding of regions to huge pages.

**Test.** `connections_of_one_export_share_a_limit_on_mapped_memory`, which fails on release 0.4.0.

**Limit.** The clients of eight exports together can still reach the limit of the process.
