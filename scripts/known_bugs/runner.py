"""Runs the scripts that expected_failures.toml lists, and compares each result with its entry."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.options import add_binary_option, add_option, parse_count

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_S = 400
# The scripts use fixed ports and filter packets. Their processes end with the PID namespace.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-c"),
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?',
    "sh",
]


@dataclass(frozen=True)
class ExpectedFailure:
    command: str
    failure_pattern: str
    is_intermittent: bool = False
    is_exclusive: bool = False

    def find_mismatch(self, exit_code, output):
        """Returns how the result differs from the expected one, or None."""
        if exit_code == 0:
            return (
                None if self.is_intermittent else "it passes; if the bug is fixed, remove its entry"
            )
        # An uncaught exception also exits with 1.
        if exit_code != 1 or "Traceback (most recent call last)" in output:
            return f"its set-up failed with exit_code={exit_code}"
        if not re.search(self.failure_pattern, output):
            return f"its output does not match failure_pattern={self.failure_pattern!r}"
        return None


def run_script(command, binary):
    """Returns the exit code and the output."""
    script, *arguments = command.split()
    with tempfile.TemporaryDirectory(dir="/var/tmp", ignore_cleanup_errors=True) as test_directory:
        result = subprocess.run(
            ["timeout", "--signal=KILL", str(TIMEOUT_S), *ISOLATION_COMMAND]
            + [sys.executable, "-B", DIRECTORY / script, *arguments],
            env={
                **os.environ,
                "PIPEVOL_BINARY": binary,
                "PIPEVOL_TEST_DIRECTORY": test_directory,
                "PIPEVOL_IS_ISOLATED": "1",
            },
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
    return result.returncode, result.stdout


def check_test(test, binary):
    start_time = time.monotonic()
    exit_code, output = run_script(test.command, binary)
    mismatch = test.find_mismatch(exit_code, output)
    outcome = "failed as expected" if exit_code else "did not show its intermittent bug"
    outcome = f"UNEXPECTED: {mismatch}\n{output}" if mismatch else outcome
    print(f"{test.command} ({time.monotonic() - start_time:.0f} s): {outcome}", flush=True)
    return mismatch is None


def check_control(test, binary):
    exit_code, output = run_script(f"{test.command} --control", binary)
    outcome = f"UNEXPECTED: exit_code={exit_code}\n{output}" if exit_code else "passed"
    print(f"{test.command} --control: {outcome}", flush=True)
    return exit_code == 0


def main():
    parser = argparse.ArgumentParser(prog="test-known-bugs", description=__doc__)
    add_binary_option(parser)
    add_option(parser, "--jobs", parse_count, 3, "the number of concurrent tests")
    parser.add_argument(
        "--control", action="store_true", help="omit each trigger, and expect a pass"
    )
    parser.add_argument(
        "filters", nargs="*", metavar="TEXT", help="run only commands with this text"
    )
    options = parser.parse_args()
    entries = tomllib.loads((DIRECTORY / "expected_failures.toml").read_text())["tests"]
    tests = [ExpectedFailure(**entry) for entry in entries]
    tests = [
        test for test in tests if any(text in test.command for text in options.filters or [""])
    ]
    if not tests:
        parser.error(f"no command contains one of {options.filters}")
    check = check_control if options.control else check_test
    with ThreadPoolExecutor(options.jobs) as pool:
        concurrent_tests = [test for test in tests if not test.is_exclusive]
        results = list(pool.map(lambda test: check(test, options.binary), concurrent_tests))
    results += [check(test, options.binary) for test in tests if test.is_exclusive]
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
