# Monitoring, the package and the runbook

An operator had metrics that no Prometheus had ever read, a unit file to copy from the manual, and no
procedures. Each was built and then used as an operator would use it.

## Testing queries against a real Prometheus

`promtool test rules` checks a rule against series that the test invents, so it cannot notice that the
product exports something else. `scripts/test-monitoring` therefore scrapes a real cluster, in 19 to
35 s on a heavily loaded 2-core VM.

Its first run found a bug. The last histogram bucket was exported as `le="1.7976931348623157e308"`,
because our code assumed that the metrics library encodes `f64::MAX` as `+Inf`. The text looked right
and Prometheus accepted it, but `histogram_quantile` returned NaN for every latency.

| Choice | Alternative | Reason |
|---|---|---|
| A cluster from `init` and `join` | `pipevol up` | `up` accepts plaintext, which would leave the sample's TLS settings untested. |
| The shipped rules, unchanged | Shorter `for` durations | The checksum alert has no `for`, so it fires. Four others are seen pending. |
| Each selector is also queried alone | Only whole queries | `count(...) or 0` has a result with a misspelled label. |
| Each unit test lists all firing alerts | One alert for each test | It also shows that, for example, a missing disk is not reported as full. |
| Latency alerts compare one bucket with the count | `histogram_quantile` | The share under 2.048 ms is exact, and a quantile is interpolated. |

Five deliberate errors each failed the test: a wrong threshold, a renamed runbook section, a label value
misspelled in both a rule and its unit test, one misspelled in a panel, and an absent label in a legend.
No Grafana was available, so the dashboard's layout is unchecked. Reading Grafana's source and issues
found two mistakes that the query test cannot:

- A stat without data takes the colour of its lowest threshold. With every manager down, "Unavailable
  volumes" would have shown a green `No data`. Green now starts at 0.
- `$__rate_interval` assumes a 15 s scrape interval, and can be as short as 1 min. The sample set the
  interval globally, so its job, merged into a config with Prometheus's default of 1 min, would have had
  empty rate graphs. The job now sets it.

`RequestErrors` is only a warning, because its counter includes a tenant's own invalid requests.

## The package

- Configs stay in `/var/lib/pipevol`. `init` and `join` generate them with secrets, and a node rewrites
  its credential, so they are state. A purge keeps them, since the data is useless without the keys.
- An upgrade restarts nothing. Debian's default would restart all copies of a volume whenever hosts
  upgrade together, and close every client's connection.
- `DynamicUser` would remove the witness files at each stop, so that a restart would count as a power
  loss. `ProtectSystem=strict` would need a drop-in for each disk.
- A service user has a side benefit. As root, a node whose disk is unmounted creates a new, empty disk
  on the root file system. As `pipevol` it gets `EACCES`, and continues without that disk.

Running `ExecStart` by hand does not test a sandbox, so the package was also installed in an emulated
Debian 12 guest with systemd as init. Under the system call filter the replica chose io_uring and direct
I/O, both frontends served checked I/O, the witness files survived a stop, and SIGTERM gave exit code 0.
A first attempt, with an unoptimized build on an overloaded host, had manager timeouts; an optimized
build had none. lintian has no error or warning, and `systemd-analyze security` gives 1.5.

## A fresh machine

`scripts/test` used to install its tools. That needs root, and Debian's etcd and Prometheus packages
start services. It now downloads them with private apt lists and unpacks them into `target/tools`, for
root too, so there is one path to test. Only the toolchain is installed, because the linker script of
`libc6-dev` has absolute paths.

This ran in a minimal Debian 12 chroot as root, with sudo and without, and found two problems:

- Two tests failed with invalid UTF-8 from `nbdinfo`. It runs `file` on the export, and prints
  uninitialized bytes if that is missing. `file` is now one of the tools.
- Without the security repository, `cargo-web` is 1.85 instead of 1.96. The scripts now check the version.

## Runbook drills

The procedures were followed on five network namespaces with the package installed. They included a
rolling upgrade between two builds under checked load, and the loss of etcd's majority.

| Surprise | Consequence |
|---|---|
| Deleting a 32 MiB snapshot on a full disk did not resume writes | A store needs 96 MiB free; the runbook says so. |
| A manager that starts with empty metadata closes every export | It now refuses a controller that has exports and no node record, and leaves its commits undecided. A stored metadata id would do the same, but node records are never deleted, so their absence is enough. |
| A disk that is deleted from `data_dirs` is reported missing indefinitely | It is now marked lost once it holds no replica. Doing so for every absent disk would hide a failed one before its alert fires, so the node reports the length of `data_dirs`. |
| `node join` fails if its only URL is a standby | The manual gives it every URL. |
| The drain procedure was one block, which stopped the daemon even after a blocked drain | It is now two steps. |
| The runbook's regular backup failed on its second run, because the file existed | The name now has a timestamp. |
| An expired node logs `CertificateExpired`, with advice to check the managers | It now logs that it must join again. |
