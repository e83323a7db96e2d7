# Reads with a cold index

## Problem

A server with 12 TB of data has an index of 48 GB, and had a cache of 1 GiB. A random read should then cost two file reads: one entry
page, and the block. With 12 GiB of aged data and a cache of 1 MiB, which is the same ratio, `/proc/PID/io` showed 3.77 reads and 17 KB.

A lookup needs the descriptors of its partition's runs, and one of about 250 entry pages. The cache evicted both kinds by second chance. Each
read inserted an entry page that was never used again, and so pushed out the descriptors. It also charged each descriptor for whole pages.

## Options

The figures are index reads for each random read, in `a_read_takes_one_index_page_while_the_descriptors_fit_the_budget`: 4 GiB with
deltas, and a third of a MiB. The counts are exact.

| Cache | Index reads |
|---|---|
| Descriptors take only their own size | 1.51 |
| Descriptors survive 16 eviction passes | 1.78 |
| **Both** | **1.09** |

The remainder is the first load of each descriptor, and the reads that a delta's filter sends to a second page.

Two designs were rejected without a measurement:

- **Always evict entry pages first.** Nothing removes an obsolete descriptor, or those of an idle store. They would fill the cache, and
  leave a busy volume no entry pages.
- **Count the uses of each object, whatever its kind.** A new descriptor is used 0.6 times in one pass of so small a cache, and would leave before it had a count.

## The default size

The descriptors of aged data take about 13 KB for each partition of 250 MiB, which is 600 MB for 12 TB. Memtables may take half of the
cache, so on a busy server they did not fit 1 GiB, and at 30 TB they never did. The default is now an 8,192nd of the disks' capacity, at most a sixteenth of
the memory and at least 1 GiB.
