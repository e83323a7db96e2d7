# One vhost-user client took the whole limit on mapped memory

A model that tested the frontends, and did not write the code, registered a sparse file of 4 TiB on each of eight connections to one
export. No other volume's guest could then start.

**Cause.** The limit of 4 TiB was for each connection, of which an export has 64, and the process maps 32 TiB.

**Fix.** An export's connections share one limit: 4 TiB, and 256 GiB for the rounding of regions to huge pages.

**Test.** `connections_of_one_export_share_a_limit_on_mapped_memory`, which fails on release 0.4.0.

**What that missed.** The clients of eight exports together could still take the 32 TiB. A further 32 TiB are now reserved for exports
that map at most 256 GiB. `large_guests_leave_address_space_for_smaller_ones` fails without that.

**Limit.** The address space is finite. Beside eight guests of 4 TiB, a guest above 256 GiB is refused, and so is any after 128 of that size.
