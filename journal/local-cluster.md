# The local cluster and the end-to-end tests

## Problem

`up`, `bench`, `soak` and the tests all start nodes as processes, kill and pause them, and run several
clusters at once, without root. Scripts kill a node by pid and run `up --detach` straight away.

## Decisions

**State lives in the directory.** A supervisor daemon would be one more process that can be killed.
Each node's config is generated at every start from `cluster.toml`. Writing the configs once would
let users edit them, but a copied directory would then run on the data of the original. Edits go in
`[options.overrides]` instead.

**A process is its pid, start time and boot id.** A pid alone is reused, and `kill(pid, 0)` succeeds
on a zombie, which lasts forever in a container without an init. Two more states matter:

- The main thread is a zombie while other threads still hold the locks and ports. A process has
  exited only when it is a zombie with one thread.
- Just after `kill -9`, the process still looks alive. `up` checks for a pending SIGKILL and for the
  kernel's exiting flag, waits for the exit, and starts the node.

**Ports are random, and outside the ephemeral range.** Binding port 0 gives an ephemeral port, which
any outgoing connection can take while the node is stopped. Choosing a port, closing it and starting
the daemon leaves a window for another cluster. A reservation closes it: bind without `SO_REUSEADDR`,
then set the option and never listen. Other reservations fail, and the daemon's listener succeeds.
Once `up` has exited, no process holds the port of a stopped node, and parallel tests [did collide](test-suite.md#more-tests-at-once-and-a-port-that-was-taken).
So `up` also leaves a claim for each port: a symbolic link in `/tmp` to its `cluster.toml`. A new cluster skips claimed ports, and removes dangling links.
If another program takes a port, `up` names it and the file to edit. These options were rejected:

| Option | Why not |
|---|---|
| A process that holds the reservations | `down` must leave no process. |
| A port range for each test | It helps neither users nor two test runs on one machine. |
| A loopback address for each cluster | Every address in the docs and scripts would change. |
| One private directory of claims for each user id, with a lock | It was built first. Another user can create that path and so block `up`, and root shares its id with every `unshare --map-root-user`. |

**Network faults use a proxy for each node.** Network namespaces and packet filters need root. A node
advertises its proxy's address, so the daemons need no test code. Every connection comes from
127.0.0.1, but a test must cut one controller and not the other. The options were a source address for
each node (a product feature only for tests), a proxy for each pair (the manager hands out one
address), or a lookup of the socket's owner in `/proc/net/tcp` and `/proc/PID/fd`. We use the lookup.
A cut holds the bytes and delivers them after the heal, as TCP retransmission does, so delayed
commits do arrive late. One difference from a real cut remains: `connect` succeeds.

**A temporary cluster's nodes stop when their stdin closes.** `PR_SET_PDEATHSIG` fires when the parent
*thread* exits, and tests restart nodes from any thread.

**A closed stdout is ignored.** Restoring the default action of SIGPIPE would also end the process
silently on a vectored write to a closed socket. The `anstream` print macros ignore only that error.

## What the tests found

- QEMU 10 refused a correctly escaped URI whose socket path contained `&` and `%` ("No valid URL
  specified"), while libnbd accepted it. We had assumed that escaping was enough. A data directory that
  would need escapes now keeps its sockets in `/tmp`, as a long one does.
- The check for a port in use polled with `connect`. Against a listener that never accepts, the polls
  filled its backlog, the next one timed out, and the port counted as free.
- `up` waited a minute for a removed node to register. We had assumed that any request with its
  credential would be refused as unauthenticated, but only the node routes know about revocation.
- With 100 idle volumes, a restarted node never became healthy: each replica joined and was evicted as
  slow a second later. A store reports only changes of its position, and a rebuild without writes
  changes none. Every test that wrote during the outage had passed.
- A wrong guess: `qemu-img compare` against a 500 GiB qcow2 image seemed to hang on block status. It
  sends one request for each 32 MiB of that format, so 16,000 in sequence. The test uses a raw image.
- Fault injection decides on an error when an operation is submitted, so a test cannot make one chosen
  sync fail. On real processes the last replica gets random errors under a checked load instead.
- On an overloaded machine, the events of the 100 volumes showed 9 concurrent rebuilds under a limit of
  4. The likely cause, from reading: the manager withdraws an admission after 5 s, and the controller
  still started the rebuild once the replica had opened. It now waits for a new admission. The manager
  needed [a fix too](test-suite.md#rebuild-admission).
