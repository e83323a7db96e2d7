"""Runs one episode in this process. The runner passes the directory that holds its job."""

import collections
import contextlib
import dataclasses
import json
import os
import pickle
import sys
import time
import traceback
from pathlib import Path

from harness import HarnessError, exit_on_stop_signals, report_progress

from .episode import Context
from .episodes import EPISODES
from .final_checks import find_crashes, run_final_checks
from .mechanisms import count_logged_mechanisms
from .promises import Violation
from .runner import JOB_FILE, RESULT_FILE, Result

EXAMPLES_PER_PROMISE = 3


def run_episode(options, name, seed, output_directory):
    result, violations = Result(), []
    report_progress(f"Unix time is monotonic time + {time.time() - time.monotonic():.6f}")
    with Context(options, seed, output_directory) as context:
        try:
            is_selected = options.encrypt or seed % 4 == 0
            context.encrypts_volumes = EPISODES[name].may_encrypt() and is_selected
            EPISODES[name].function(context)
            run_final_checks(context)
        except Violation as violation:
            traceback.print_exc()
            violations.append(violation)
        except Exception as error:
            # The history up to a failed step is still checked.
            traceback.print_exc()
            result.error = f"{type(error).__name__}: {error}"
        if context.cluster:
            violations += find_crashes(context.cluster)
            counts = context.mechanism_counts | count_logged_mechanisms(context.cluster)
            result.mechanism_counts = dict(counts)
            if violations or result.error:
                log_cluster_state(context.cluster)
    for volume in context.volumes:
        violations += volume.find_violations()
        result.request_count += sum(len(history.operations) for history in volume.histories)
    messages = collections.defaultdict(list)
    for violation in violations:
        messages[violation.promise.name].append(str(violation))
    for promise_name, texts in messages.items():
        result.violation_counts[promise_name] = len(texts)
        result.examples += texts[:EXAMPLES_PER_PROMISE]
    if not result.has_passed():
        save_histories(context.volumes, output_directory)
    return result


def log_cluster_state(cluster):
    for arguments in (["status"], ["events", "--limit", "200"]):
        with contextlib.suppress(HarnessError):
            report_progress(cluster.run_logged_command(*arguments, timeout_s=5))


def save_histories(volumes, output_directory):
    for volume in volumes:
        for index, history in enumerate(volume.histories):
            with (output_directory / f"history-{volume.name}-{index}.txt").open("w") as file:
                file.writelines(f"{operation}\n" for operation in history.operations)


def main():
    exit_on_stop_signals()
    # The proxies share the interpreter with the workload, and must not wait 5 ms for each turn.
    sys.setswitchinterval(0.001)
    # The nodes inherit it. Some mechanisms are logged only at this level.
    os.environ.setdefault("PIPEVOL_LOG_LEVEL", "debug")
    output_directory = Path(sys.argv[1])
    job = pickle.loads((output_directory / JOB_FILE).read_bytes())
    result = run_episode(*job, output_directory)
    (output_directory / RESULT_FILE).write_text(json.dumps(dataclasses.asdict(result), indent=2))


if __name__ == "__main__":
    main()
