# The baseline for all later timings

Commit **41285b3** is the first with a complete data path: NBD, three replica processes, checksums and
real syncs. Nothing in it had been timed or tuned.

```sh
git checkout 41285b3 && cargo build --release
target/release/pipevol bench --warmup 2s --duration 2s                     # depth 64
target/release/pipevol bench --warmup 2s --duration 2s --queue-depth 256 --connections 2
```

`scripts/benchmark --baseline BINARY` runs that binary alternately with a current build.

These are three runs each on a 32-core VM, with a full 1 GiB volume on tmpfs and uniform 4 KiB requests.
"2" means `taskset -c 0,2`.

| Cores | Case | Requests/s | p99, ms |
|---|---|---|---|
| 2 | Writes, depth 64 | 26,800; 82,400; 86,400 | 6.4; 1.4; 1.3 |
| 2 | Writes, depth 256, 2 connections | 94,000; 121,800; 122,400 | 9.2; 5.7; 6.1 |
| 2 | Reads, depth 256 | 165,900; 172,900; 187,200 | 3.2; 2.8; 2.3 |
| 2 | Open loop at 80,000/s, with flushes, disk latency and stalls | 77,800; 76,400; 80,000 | 200; 298; 17 |
| 32 | Writes, depth 1 | 3,000; 3,600; 3,500 | 0.5; 0.4; 0.4 |
| 32 | Writes, depth 256, 4 connections | 248,400; 319,800; 292,500 | 4.0; 1.7; 2.6 |
| 32 | Writes, depth 1,024, 8 connections | 574,000; 597,000; 583,200 | 4.1; 3.7; 4.2 |
| 32 | Reads, depth 256, 8 connections | 508,100; 531,500; 496,100 | 0.9; 0.8; 1.1 |

The 26,800 was the first run on a fresh VM. Later profiles showed the likely cause: the stores grow by
half under random writes, the first use of memory is slow in a VM, and two seconds of warm-up did not
cover that. [speed.md](speed.md) continues from here.
