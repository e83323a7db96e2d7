"""Schedules episodes, each in its own process, and reports their results."""

import dataclasses
import itertools
import json
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path

from harness import format_table

from .episode import COMMON_PROMISES
from .episodes import EPISODES
from .promises import Promise

JOB_FILE = "job.pickle"
RESULT_FILE = "result.json"
STEP_LOG_FILE = "steps.log"


@dataclasses.dataclass
class Result:
    request_count: int = 0
    # By the name of the promise.
    violation_counts: dict = dataclasses.field(default_factory=dict)
    mechanism_counts: dict = dataclasses.field(default_factory=dict)
    examples: list = dataclasses.field(default_factory=list)
    # A step that failed or timed out. The cause can be in the product or in the episode.
    error: str | None = None

    def has_passed(self):
        return not self.violation_counts and not self.error


class Job:
    def __init__(self, options, name, seed):
        self.name, self._seed = name, seed
        self._keeps_logs = options.keep_logs
        self._start_time = time.monotonic()
        options.output_dir.mkdir(parents=True, exist_ok=True)
        self._directory = Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-", dir=options.output_dir))
        (self._directory / JOB_FILE).write_bytes(pickle.dumps((options, name, seed)))
        arguments = [sys.executable, "-m", "promise_check.episode_process", self._directory]
        if EPISODES[name].needs_mounts and os.geteuid() != 0:
            arguments = ["unshare", "--mount", "--map-root-user", *arguments]
        with (self._directory / STEP_LOG_FILE).open("w") as log:
            # In its own session, Ctrl-C reaches it only once, as the runner's SIGTERM.
            self.process = subprocess.Popen(arguments, stderr=log, start_new_session=True)

    def report_result(self):
        """Prints and returns the result of the ended process."""
        try:
            result = Result(**json.loads((self._directory / RESULT_FILE).read_text()))
        except FileNotFoundError:
            log_tail = (self._directory / STEP_LOG_FILE).read_text()[-500:]
            result = Result(error=f"exit code {self.process.returncode}: {log_tail}")
        status = "VIOLATION" if result.violation_counts else "ERROR" if result.error else "ok"
        totals = f"{result.request_count} requests, {time.monotonic() - self._start_time:.0f} s"
        print(f"{status:9} --episode {self.name} --seed {self._seed} ({totals})", flush=True)
        if result.has_passed() and not self._keeps_logs:
            shutil.rmtree(self._directory)
        else:
            lines = filter(None, [*result.examples, result.error, f"logs: {self._directory}"])
            print(textwrap.indent("\n".join(lines), "    "), flush=True)
        return result


def schedule_episodes(options):
    """Yields (name, seed), for options.repeat passes or until options.duration has passed."""
    names = options.episodes or [
        name for name, episode in EPISODES.items() for _ in range(episode.weight)
    ]
    generator, seeds = random.Random(options.seed), itertools.count(options.seed)
    start_time = time.monotonic()
    for _ in itertools.count() if options.duration else range(options.repeat):
        for name in generator.sample(names, len(names)):
            yield name, next(seeds)
            if options.duration and time.monotonic() - start_time >= options.duration:
                return


def run_episodes(options):
    """Returns whether every episode passed."""
    schedule, jobs, results = schedule_episodes(options), [], []
    try:
        while True:
            for name, seed in itertools.islice(schedule, options.jobs - len(jobs)):
                jobs.append(Job(options, name, seed))
            if not jobs:
                return all(result.has_passed() for _, result in results)
            time.sleep(0.1)
            for job in [job for job in jobs if job.process.poll() is not None]:
                jobs.remove(job)
                results.append((job.name, job.report_result()))
    finally:
        for job in jobs:
            job.process.terminate()
        for job in jobs:
            job.process.wait()
        print_summary(results)


def print_summary(results):
    rows = []
    for promise in Promise:
        is_common = promise in COMMON_PROMISES
        run_count = sum(is_common or promise in EPISODES[name].promises for name, _ in results)
        failure_count = sum(promise.name in result.violation_counts for _, result in results)
        rows.append((promise.name, run_count, failure_count))
    print("\n" + format_table(("Promise", "Episodes", "With a violation"), rows))
    counts = [result.mechanism_counts for _, result in results]
    rows = [
        (name, sum(bool(item.get(name)) for item in counts), sum(item.get(name, 0) for item in counts))
        for name in sorted(set().union(*counts))
    ]
    if rows:
        print("\n" + format_table(("Mechanism", "Episodes", "Times"), rows))
    passed_count = sum(result.has_passed() for _, result in results)
    request_count = sum(result.request_count for _, result in results)
    print(f"\n{passed_count} of {len(results)} episodes passed, with {request_count:,} requests")
