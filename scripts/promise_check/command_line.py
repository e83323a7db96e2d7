"""Checks pipevol's promises on real processes that fail under load. See docs/promise-check.md."""

import argparse
import os
import random
import subprocess
import unittest
from pathlib import Path

from harness import add_cluster_options, exit_on_stop_signals, parse_duration
from harness.options import add_option, parse_count

from .episode import COMMON_PROMISES
from .episodes import EPISODES
from .promises import Promise
from .runner import run_episodes

SCRIPTS_DIRECTORY = Path(__file__).resolve().parents[1]
TARGET_DIRECTORY = SCRIPTS_DIRECTORY.parent / os.environ.get("CARGO_TARGET_DIR", "target")


def parse_episode_name(text):
    if text not in EPISODES:
        raise argparse.ArgumentTypeError(f"unknown episode {text!r}; see --list")
    return text


def parse_directory(text):
    if not Path(text).is_dir():
        raise argparse.ArgumentTypeError(f"{text} is not a directory")
    return Path(text).resolve()


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    parser.add_argument("--list", action="store_true", help="print the promises and episodes")
    parser.add_argument("--self-test", action="store_true", help="show that each checker can fail")
    add_cluster_options(parser)
    # Without --binary, main() builds the default one.
    parser.set_defaults(binary=None)
    parser.add_argument(
        "--episode",
        dest="episodes",
        type=parse_episode_name,
        action="append",
        metavar="NAME",
        help="run only this episode; repeatable",
    )
    length = parser.add_mutually_exclusive_group()
    add_option(length, "--duration", parse_duration, None, "start episodes for this long, as 30m")
    add_option(length, "--repeat", parse_count, 1, "the number of passes over the episodes")
    add_option(parser, "--seed", int, None, "the first episode's seed; the rest count up (random)")
    add_option(parser, "--jobs", parse_count, 1, "the number of episodes that run at once")
    add_option(parser, "--data-dir", parse_directory, "/dev/shm", "where clusters store their data")
    output_directory = TARGET_DIRECTORY / "check-promises"
    add_option(parser, "--output-dir", Path, output_directory, "for the logs of failed episodes")
    parser.add_argument("--encrypt", action="store_true", help="in every episode that can, not 1 in 4")
    parser.add_argument("--keep-logs", action="store_true", help="also those of passed episodes")
    return parser.parse_args()


def print_catalog():
    for promise in Promise:
        print(f"{promise.name}{' (every episode)' * (promise in COMMON_PROMISES)}: {promise.value}")
    for name, episode in EPISODES.items():
        print(f"\n{name}: {', '.join(promise.name for promise in episode.promises)}")
        print(f"    {episode.function.__doc__.splitlines()[0]}")


def run_self_tests():
    suite = unittest.defaultTestLoader.discover(
        Path(__file__).parent / "self_test", top_level_dir=SCRIPTS_DIRECTORY
    )
    return unittest.TextTestRunner().run(suite).wasSuccessful()


def main():
    options = parse_options()
    if options.list:
        print_catalog()
        return 0
    if options.self_test:
        return 0 if run_self_tests() else 1
    if not options.binary:
        if exit_code := subprocess.call([SCRIPTS_DIRECTORY / "run", "--version"]):
            return exit_code
        options.binary = TARGET_DIRECTORY / "release/pipevol"
    if options.seed is None:
        options.seed = random.randrange(10**9)
    exit_on_stop_signals()
    try:
        return 0 if run_episodes(options) else 1
    except KeyboardInterrupt:
        return 130
