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
MIN_PAUSE_NS = 400_000
MAX_LOOKBACK_NS = 30_000_000
MIN_IDLE_NS = 25_000
MARK_PERIOD_NS = 5_000_000
MIN_FULL_QUEUE_NS = 2_000_000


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
                    self.marks.append((time_ns, unpack_label(a)))
                elif kind == PROGRESS:
                    self.progress[node, b].append(Event(time_ns, thread_id, node, a))
                else:
                    self.events[kind, a].append(Event(time_ns, thread_id, node, b))
        self.marks.sort()
        self.shard_count = len({shard for _, shard in self.progress})

    def list_events(self, kind: int, block: int, start_ns: int, end_ns: int) -> list[Event]:
        return sorted(e for e in self.events.get((kind, block), []) if start_ns <= e.time_ns <= end_ns)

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
                    paths += [[encode, decode, store, answer] for answer in answers[index : index + 1]]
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
                if thread_id != waiter_id and turn_core == core and end > start_ns and start < end_ns:
                    return "loop"
        return "other"

    def explain_interval(self, thread_id: int, start_ns: int, end_ns: int, core: int, is_turn: bool) -> str:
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

    def find_pause(self, thread_id: int, start_ns: int, end_ns: int, has_work: bool) -> Pause | None:
        """The longest pause of a thread in the interval, or in the busy period that precedes it.

        `has_work`: the write waited for this thread, so a sleep in the interval is a pause too.
        """
        turns = self.turns[thread_id]
        index = min(bisect.bisect_left(turns, end_ns, key=lambda turn: turn[1]), len(turns) - 1)
        pauses = []
        while index > 0 and turns[index][1] > start_ns - MAX_LOOKBACK_NS:
            (start, end, label, core), previous_end = turns[index], turns[index - 1][1]
            if end - start > MIN_PAUSE_NS and start < end_ns:
                cause = self.explain_interval(thread_id, start, end, core, True)
                pauses.append(Pause(start, end, thread_id, f"{label}:{cause}"))
            if start - previous_end > MIN_PAUSE_NS:
                cause = self.explain_interval(thread_id, previous_end, start, core, False)
                if cause != "asleep":
                    pauses.append(Pause(previous_end, start, thread_id, f"{label}:{cause}"))
                elif has_work and min(start, end_ns) - max(previous_end, start_ns) > MIN_PAUSE_NS:
                    pauses.append(Pause(max(previous_end, start_ns), start, thread_id, f"{label}:asleep"))
            if start < start_ns and start - previous_end > MIN_IDLE_NS:
                break
            index -= 1
        return max(pauses, key=lambda pause: pause.end_ns - pause.start_ns, default=None)

    def find_stage_pause(self, path: list[Event], stage: int) -> Pause | None:
        source, target = path[stage : stage + 2]
        pauses = [
            self.find_pause(thread_id, source.time_ns, target.time_ns, thread_id == target.thread_id)
            for thread_id in {source.thread_id, target.thread_id} - {0}
        ]
        return max(filter(None, pauses), key=lambda p: p.end_ns - p.start_ns, default=None)

    def get_label(self, event: Event) -> str:
        turns = self.turns[event.thread_id]
        index = bisect.bisect_left(turns, event.time_ns, key=lambda turn: turn[1])
        return turns[index][2] if index < len(turns) else "?"

    def list_recent_marks(self, time_ns: int) -> list[str]:
        first = bisect.bisect_left(self.marks, (time_ns - MARK_PERIOD_NS,))
        return sorted({label for _, label in self.marks[first : bisect.bisect(self.marks, (time_ns,))]})

    def format_loads(self) -> str:
        """The share of time in turns, for each thread of the client, the controller and one replica."""
        nodes = collections.defaultdict(list)
        for thread_id, turns in self.turns.items():
            shares: dict[str, float] = collections.defaultdict(float)
            for start, end, label, _ in turns:
                shares[label[:2]] += 100 * (end - start) / (self.end_ns - self.start_ns)
            if parts := [f"{label}{share:.0f}" for label, share in shares.items() if share >= 8]:
                nodes[self.thread_nodes[thread_id]].append("+".join(parts))
        texts = sorted(",".join(sorted(loads)) for loads in nodes.values())
        return " ".join([t for t in texts if "St" not in t] + [t for t in texts if "St" in t][:1])


def format_shares(counts: collections.Counter[Any], total: int, limit: int) -> str:
    shares = ((key, 100 * count / total) for key, count in counts.most_common(limit))
    return " ".join(f"{key}={share:.0f}" for key, share in shares if share >= 2.5)


def count_functions(profile: Path, pauses: list[Pause]) -> collections.Counter[str]:
    command = ["perf", "script", "-i", str(profile), "-F", "tid,time,ip,sym", "--ns"]
    intervals = collections.defaultdict(set)
    for pause in pauses:
        intervals[pause.thread_id].add((pause.start_ns, pause.end_ns))
    counts: collections.Counter[str] = collections.Counter()
    for line in subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines():
        thread_id, seconds, _, function = line.split(maxsplit=3)
        time_ns = int(seconds.rstrip(":").replace(".", ""))
        if any(start <= time_ns <= end for start, end in intervals[int(thread_id)]):
            counts[function.rsplit("::", 1)[-1][-24:]] += 1
    return counts


def explain_trace(trace: Trace, profile: Path | None, is_verbose: bool) -> str:
    paths = sorted(trace.list_paths(), key=lambda path: path[-1].time_ns - path[0].time_ns)
    if len(paths) < 100:
        return " too few traced writes"
    durations = numpy.diff([[event.time_ns for event in path] for path in paths])
    medians, slow_count = numpy.median(durations, axis=0), len(paths) // 100
    causes: collections.Counter[str] = collections.Counter()
    marks: collections.Counter[str] = collections.Counter()
    pauses, episodes = [], {}
    send_times = numpy.array([path[1].time_ns for path in paths])
    server_times = durations[:, 1:].sum(axis=1)
    for index in range(len(paths) - slow_count, len(paths)):
        path, row = paths[index], durations[index]
        stage = int((row - medians).argmax())
        pause = trace.find_stage_pause(path, stage)
        if stage == 0 and (not pause or pause.cause.endswith("asleep")):
            # The client's queue was full, so an earlier write has the cause.
            is_earlier = (send_times > path[0].time_ns - MARK_PERIOD_NS) & (send_times <= path[1].time_ns)
            earlier = int((server_times * is_earlier).argmax())
            if server_times[earlier] > row[0] / 2 or server_times[earlier] > MIN_FULL_QUEUE_NS:
                path, stage = paths[earlier], 1 + int((durations[earlier] - medians)[1:].argmax())
                pause = trace.find_stage_pause(path, stage)
        target = path[stage + 1]
        cause = f"{STAGES[stage]}/{pause.cause if pause else trace.get_label(target) + ':busy'}"
        causes[cause] += 1
        marks.update(trace.list_recent_marks(target.time_ns))
        pauses += [pause] if pause else []
        pause_ms = (pause.end_ns - pause.start_ns) / 1e6 if pause else 0
        episodes[(path[0].time_ns - trace.start_ns) // 10**7] = f"{row.sum() / 1e6:.1f} {cause} {pause_ms:.1f}"
    slow_means = durations[-slow_count:].mean(axis=0)
    mark_counts = collections.Counter(label for _, label in trace.marks)
    lines = [
        " ".join(f"{median / 1e4:.0f}/{mean / 1e4:.0f}" for median, mean in zip(medians, slow_means)),
        trace.format_loads(),
        format_shares(causes, slow_count, 7),
        " ".join(f"{key}:{count}={100 * marks[key] // slow_count}" for key, count in mark_counts.items()),
    ]
    if profile:
        functions = count_functions(profile, pauses)
        lines.append(f"{functions.total()}: {format_shares(functions, functions.total(), 6)}")
    if is_verbose:
        lines += [f"{index * 10} ms: {text}" for index, text in sorted(episodes.items())]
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
    parser.add_argument("--cases", required=True, help="such as `256k 256k/1:a=1`; t=0 traces nothing, and p=1 lists the functions in the pauses")
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--duration", type=int, default=3, help="seconds for each trial, up to 4")
    parser.add_argument("--verbose", action="store_true", help="list the slowest write of each 10 ms")
    options = parser.parse_args(namespace=argparse.Namespace(client=None, command=None, threads=False))
    with tempfile.TemporaryDirectory(prefix="trace", dir="/dev/shm") as directory:
        os.environ["PV_TRACE"] = directory
        with driver.start_cluster(options.executable, options) as cluster:
            os.environ["PV_SWITCHES"] = str(cluster.switch_file)
            trials = [run_traced_trial(cluster, entry, options) for entry in options.cases.split()]
        with ProcessPoolExecutor() as executor:
            for report in executor.map(Trial.format_report, trials, [options.verbose] * len(trials)):
                print(report)


if __name__ == "__main__":
    main()
