#!/usr/bin/env python3
"""Attributes the time of the slowest 1% of writes to a stage and to a cause.

It needs numpy, and an executable that was built with experiments/write-tracer.patch. Cases and
switches are those of measure_event_loops.py. See journal/slow-writes.md for the output's terms.
"""

import argparse
import bisect
import collections
import contextlib
import dataclasses
import os
import subprocess
import tempfile
import time
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import measure_event_loops as driver
import numpy

TURN, COUNTERS, MARK, PROGRESS = range(1, 5)
SUBMIT, PARSE, SEQUENCE, ENCODE, DECODE, STORE, COMMIT, REPLY, DONE = range(5, 14)
# Each stage ends at one event of a write. `held` ends at the store's `Progress`.
STAGES = ["client", "nbd", "shard", "link", "socket", "store", "held", "commit", "reply", "done"]
STRIPE_BLOCKS = 256
MIN_PAUSE_NS = 300_000
MAX_LOOKBACK_NS = 30_000_000
MARK_PERIOD_NS = 5_000_000


@dataclasses.dataclass(frozen=True, order=True)
class Event:
    time_ns: int
    thread_id: int = 0
    node: int = 0
    value: int = 0


@dataclasses.dataclass
class Pause:
    start_ns: int
    end_ns: int
    thread_id: int
    cause: str


def unpack_label(packed: int) -> str:
    return packed.to_bytes(8).lstrip(b"\0").decode()


class Trace:
    """The events of all processes between two instants."""

    def __init__(self, node_records: dict[int, Any], start_ns: int, end_ns: int) -> None:
        self.start_ns, self.end_ns = start_ns, end_ns
        # Rows of start, end, label and core; and of time, CPU time, run-queue delay, faults, sleeps.
        self.turns: dict[int, list[tuple[int, int, str, int]]] = collections.defaultdict(list)
        self.counters: dict[int, list[list[int]]] = collections.defaultdict(list)
        self.events: dict[tuple[int, int], list[Event]] = collections.defaultdict(list)
        self.progress: dict[tuple[int, int], list[Event]] = collections.defaultdict(list)
        self.marks: list[tuple[int, str]] = []
        self.thread_nodes: dict[int, int] = {}
        labels: dict[int, str] = {}
        for node, records in node_records.items():
            for time_ns, header, a, b, c, d in records[records[:, 0].argsort()].tolist():
                kind, thread_id = header & 0xFF, header >> 32
                if kind == TURN:
                    label = labels.get(b) or labels.setdefault(b, unpack_label(b))
                    self.turns[thread_id].append((a, time_ns, label, header >> 8 & 0xFFF))
                    self.thread_nodes[thread_id] = node
                elif kind == COUNTERS:
                    self.counters[thread_id].append([time_ns, a, b, c, d])
                elif kind == MARK:
                    self.marks += [(time_ns, unpack_label(a))] * (time_ns < end_ns)
                elif kind == PROGRESS:
                    self.progress[node, b].append(Event(time_ns, thread_id, node, a))
                else:
                    self.events[kind, a].append(Event(time_ns, thread_id, node, b))
        self.marks.sort()
        self.shard_count = len({shard for _, shard in self.progress})

    def list_events(self, kind: int, block: int, start_ns: int, end_ns: int) -> list[Event]:
        return sorted(
            e for e in self.events.get((kind, block), []) if start_ns <= e.time_ns <= end_ns
        )

    def find_path(self, block: int, done: Event) -> list[Event] | None:
        """Follows the replica that answered last. Omits a write that overlaps another to its block."""
        stripe, offset = divmod(block, STRIPE_BLOCKS)
        shard_block = stripe // self.shard_count * STRIPE_BLOCKS + offset
        found = {
            kind: self.list_events(
                kind, shard_block if SEQUENCE <= kind <= COMMIT else block, done.value, done.time_ns
            )
            for kind in range(SUBMIT, DONE)
        }
        if any(len(found[kind]) != 1 for kind in (SUBMIT, PARSE, SEQUENCE, COMMIT, REPLY)):
            return None
        paths = []
        for store in found[STORE]:
            answers = self.progress[store.node, found[SEQUENCE][0].value]
            index = bisect.bisect_left(answers, store.value, key=lambda event: event.value)
            for decode in (event for event in found[DECODE] if event.node == store.node):
                for encode in (event for event in found[ENCODE] if event.value == decode.value):
                    paths += [
                        [encode, decode, store, answer] for answer in answers[index : index + 1]
                    ]
        if not paths:
            return None
        head = [Event(done.value), *found[SUBMIT], *found[PARSE], *found[SEQUENCE]]
        return [*head, *max(paths, key=lambda path: path[-1]), *found[COMMIT], *found[REPLY], done]

    def list_paths(self) -> list[list[Event]]:
        writes = [
            (block, event)
            for (kind, block), events in self.events.items()
            if kind == DONE
            for event in events
            if event.value >= self.start_ns
        ]
        return [path for write in writes if (path := self.find_path(*write))]

    def subtract_counters(self, thread_id: int, start_ns: int, end_ns: int) -> list[int]:
        """Over the shortest sampled interval that contains the given one."""
        rows = self.counters[thread_id]
        first = max(bisect.bisect_right(rows, start_ns, key=lambda row: row[0]) - 1, 0)
        last = min(bisect.bisect_left(rows, end_ns - 20_000, key=lambda row: row[0]), len(rows) - 1)
        return [new - old for new, old in zip(rows[last], rows[first])]

    def name_core_user(self, core: int, start_ns: int, end_ns: int, waiter_id: int) -> str:
        for thread_id, turns in self.turns.items():
            index = bisect.bisect_left(turns, end_ns, key=lambda turn: turn[0])
            for start, end, _, turn_core in turns[max(index - 6, 0) : index]:
                if (
                    thread_id != waiter_id
                    and turn_core == core
                    and end > start_ns
                    and start < end_ns
                ):
                    return "loop"
        return "other"

    def explain_interval(
        self, thread_id: int, start_ns: int, end_ns: int, core: int, is_turn: bool
    ) -> str:
        elapsed_ns, cpu_ns, queued_ns, fault_count, sleep_count = self.subtract_counters(
            thread_id, start_ns, end_ns
        )
        half_ns = (end_ns - start_ns) // 2
        if queued_ns > min(half_ns, MIN_PAUSE_NS):
            return "queued-" + self.name_core_user(core, start_ns, end_ns, thread_id)
        if not is_turn:
            return "asleep" if elapsed_ns - cpu_ns > half_ns else "between"
        if elapsed_ns - cpu_ns > half_ns:
            return "blocked" if sleep_count else "stolen"
        return "faults" if fault_count * 3000 > half_ns // 4 else "cpu"

    def list_pauses(self, thread_id: int, start_ns: int, end_ns: int) -> list[Pause]:
        """The long turns of a thread, and its long times between turns, cut to the interval."""
        turns, pauses = self.turns[thread_id], []
        first = max(bisect.bisect_left(turns, start_ns, key=lambda turn: turn[1]), 1)
        last = bisect.bisect_left(turns, end_ns, key=lambda turn: turn[1])
        for index in range(first, min(last + 1, len(turns))):
            turn_start, turn_end, label, core = turns[index]
            for start, end in ((turns[index - 1][1], turn_start), (turn_start, turn_end)):
                if min(end, end_ns) - max(start, start_ns) > MIN_PAUSE_NS:
                    cause = self.explain_interval(thread_id, start, end, core, end == turn_end)
                    pauses.append(
                        Pause(max(start, start_ns), min(end, end_ns), thread_id, f"{label}:{cause}")
                    )
        return pauses

    def find_pause(self, source: Event, target: Event) -> Pause:
        """A thread also sleeps while it waits for the other one, so that is the less likely cause."""
        pauses = self.list_pauses(target.thread_id, source.time_ns, target.time_ns)
        if source.thread_id not in (0, target.thread_id):
            source_pauses = self.list_pauses(source.thread_id, source.time_ns, target.time_ns)
            is_blocked = self.get_label(source) == "Client"
            pauses += [
                pause for pause in source_pauses if is_blocked or "asleep" not in pause.cause
            ]
        return max(
            pauses,
            key=lambda pause: (pause.end_ns - pause.start_ns) / (1 + ("asleep" in pause.cause)),
            default=Pause(
                source.time_ns, source.time_ns, target.thread_id, f"{self.get_label(target)}:busy"
            ),
        )

    def get_label(self, event: Event) -> str:
        turns = self.turns[event.thread_id]
        index = bisect.bisect_left(turns, event.time_ns, key=lambda turn: turn[1])
        return turns[index][2] if index < len(turns) else "?"

    def list_recent_marks(self, time_ns: int) -> list[str]:
        first = bisect.bisect_left(self.marks, (time_ns - MARK_PERIOD_NS,))
        return sorted(
            {label for _, label in self.marks[first : bisect.bisect(self.marks, (time_ns,))]}
        )

    def format_loads(self) -> str:
        """The share of time in turns, for each thread of the client, the controller and one replica."""
        nodes = collections.defaultdict(list)
        for thread_id, turns in self.turns.items():
            shares: dict[str, float] = collections.defaultdict(float)
            for start, end, label, _ in (turn for turn in turns if turn[1] < self.end_ns):
                shares[label[:2]] += 100 * (end - start) / (self.end_ns - self.start_ns)
            if parts := [f"{label}{share:.0f}" for label, share in shares.items() if share >= 8]:
                nodes[self.thread_nodes[thread_id]].append("+".join(parts))
        texts = sorted(",".join(sorted(loads)) for loads in nodes.values())
        return " ".join([t for t in texts if "St" not in t] + [t for t in texts if "St" in t][:1])


def format_shares(counts: Mapping[str, float], total: int, limit: int) -> str:
    keys = sorted(counts, key=lambda key: -counts[key])[:limit]
    shares = ((key, 100 * counts[key] / total) for key in keys)
    return " ".join(f"{key}={share:.0f}" for key, share in shares if share >= 2.5)


def count_functions(profile: Path, pauses: list[Pause]) -> collections.Counter[str]:
    command = ["perf", "script", "-i", str(profile), "-F", "tid,time,ip,sym", "--ns"]
    intervals = collections.defaultdict(set)
    for pause in pauses:
        intervals[pause.thread_id].add((pause.start_ns, pause.end_ns))
    counts: collections.Counter[str] = collections.Counter()
    for line in subprocess.run(
        command, capture_output=True, text=True, check=False
    ).stdout.splitlines():
        thread_id, seconds, _, function = line.split(maxsplit=3)
        time_ns = int(seconds.rstrip(":").replace(".", ""))
        if any(start <= time_ns <= end for start, end in intervals[int(thread_id)]):
            counts[function.rsplit("::", 1)[-1][-24:]] += 1
    return counts


def explain_trace(trace: Trace, profile: Path | None, is_verbose: bool) -> str:
    """A pause delays one write at once, and its backlog many later ones. Each slow write is therefore
    charged to the sudden rises of the latency since that was last normal, by their sizes.
    """
    paths = sorted(trace.list_paths(), key=lambda path: path[0].time_ns)
    if len(paths) < 100:
        return " too few traced writes"
    durations = numpy.diff([[event.time_ns for event in path] for path in paths])
    medians, latencies = numpy.median(durations, axis=0), durations.sum(axis=1)
    p50_ns, p90_ns, p99_ns = numpy.percentile(latencies, [50, 90, 99])
    is_slow = latencies >= p99_ns
    slow_count, normal_ns = int(is_slow.sum()), min(p90_ns, p50_ns + MIN_PAUSE_NS)
    causes: dict[str, float] = collections.defaultdict(float)
    marks: dict[str, float] = collections.defaultdict(float)
    max_rises: dict[str, float] = collections.defaultdict(float)
    rises: list[tuple[float, str, Pause]] = []
    pauses, details = {}, []
    for index, path in enumerate(paths[1:], 1):
        rise_ns = latencies[index] - max(latencies[index - 1], p50_ns)
        if latencies[index] <= normal_ns:
            rises = []
        elif rise_ns > MIN_PAUSE_NS or (is_slow[index] and not rises):
            stage = int((durations[index] - numpy.maximum(durations[index - 1], medians)).argmax())
            pause = trace.find_pause(path[stage], path[stage + 1])
            rises.append((max(rise_ns, MIN_PAUSE_NS), f"{STAGES[stage]}/{pause.cause}", pause))
            if is_slow[index]:
                time_ms = (path[0].time_ns - trace.start_ns) / 1e6
                details.append(f"{time_ms:.1f} ms: +{rise_ns / 1e6:.1f} {rises[-1][1]}")
        total_ns = sum(rise[0] for rise in rises)
        for rise_ns, cause, pause in rises if is_slow[index] else []:
            causes[cause] += rise_ns / total_ns
            max_rises[cause] = max(max_rises[cause], rise_ns)
            pauses[pause.thread_id, pause.start_ns] = pause
            for label in trace.list_recent_marks(pause.end_ns):
                marks[label] += rise_ns / total_ns
    causes = {f"{key}+{max_rises[key] / 1e6:.1f}": count for key, count in causes.items()}
    slow_means = durations[is_slow].mean(axis=0)
    mark_counts = collections.Counter(label for _, label in trace.marks)
    lines = [
        " ".join(
            f"{median / 1e4:.0f}/{mean / 1e4:.0f}" for median, mean in zip(medians, slow_means)
        ),
        trace.format_loads(),
        format_shares(causes, slow_count, 7),
        " ".join(
            f"{key}:{count}={100 * marks[key] / slow_count:.0f}"
            for key, count in mark_counts.items()
        ),
    ]
    if profile:
        functions = count_functions(profile, list(pauses.values()))
        lines.append(f"{functions.total()}: {format_shares(functions, functions.total(), 6)}")
    if is_verbose:
        lines += details
    return "".join(f"\n {line}" for line in lines if line)


@dataclasses.dataclass
class Trial:
    result: str
    profile: Path | None
    node_records: dict[int, Any] = dataclasses.field(default_factory=dict)
    start_ns: int = 0
    end_ns: int = 0

    def format_report(self, is_verbose: bool) -> str:
        if not self.node_records:
            return self.result
        trace = Trace(self.node_records, self.start_ns, self.end_ns)
        return self.result + explain_trace(trace, self.profile, is_verbose)


def read_records(path: Path) -> Any:
    return numpy.fromfile(path, dtype=numpy.int64).reshape(-1, 6)


def run_traced_trial(cluster: driver.Cluster, entry: str, options: argparse.Namespace) -> Trial:
    directory = Path(os.environ["PV_TRACE"])
    case, _, switches = entry.partition(":")
    cluster.switch_file.write_text(switches)
    cluster.list_commands(case, options.duration)
    profile = directory / f"profile-{time.monotonic_ns()}" if "p=1" in switches.split(",") else None
    with contextlib.ExitStack() as stack:
        if profile:
            command = f"perf record -q -N -B -a -e cpu-clock -F 3000 -k mono -o {profile}"
            recorder = stack.enter_context(subprocess.Popen(command.split()))
            stack.callback(recorder.terminate)
            time.sleep(0.5)
        trial = Trial(f"{entry} {driver.run_trial(cluster, case, options)}", profile)
    for client_path in directory.glob("client.*"):
        records = read_records(client_path)
        send_times = records[records[:, 1] & 0xFF == SUBMIT][:, 3]
        if len(send_times):
            trial.end_ns = int(send_times.max())
            trial.start_ns = max(trial.end_ns - options.duration * 10**9, int(send_times.min()))
            for path in [client_path, *directory.glob("node.*")]:
                records = read_records(path)
                is_recent = records[:, 0] >= trial.start_ns - MAX_LOOKBACK_NS
                trial.node_records[int(path.suffix[1:])] = records[is_recent]
        client_path.unlink()
    return trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument(
        "--cases",
        required=True,
        help="such as `256k 256k/1:a=1`; t=0 traces nothing, and p=1 lists the functions in the pauses",
    )
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--duration", type=int, default=3, help="seconds for each trial, up to 4")
    parser.add_argument("--verbose", action="store_true", help="list each rise to a slow write")
    options = parser.parse_args(
        namespace=argparse.Namespace(client=None, command=None, threads=False)
    )
    with tempfile.TemporaryDirectory(prefix="trace", dir="/dev/shm") as directory:
        os.environ["PV_TRACE"] = directory
        with driver.start_cluster(options.executable, options) as cluster:
            os.environ["PV_SWITCHES"] = str(cluster.switch_file)
            trials = [run_traced_trial(cluster, entry, options) for entry in options.cases.split()]
        with ProcessPoolExecutor() as executor:
            for report in executor.map(
                Trial.format_report, trials, [options.verbose] * len(trials)
            ):
                print(report)


if __name__ == "__main__":
    main()
