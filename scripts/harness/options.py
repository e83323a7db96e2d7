"""Command-line options and values that the scripts share."""

import argparse
import re
import shutil
import tomllib
from pathlib import Path

TARGET_DIRECTORY = Path(__file__).resolve().parents[2] / "target"
RELEASE_BINARY = TARGET_DIRECTORY / "release/pipevol"


def parse_size(text):
    """Returns bytes. As in pipevol, 50G and 50GiB are binary and 50GB is decimal."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?)(?:([kmgt])(ib|b)?)?", text.lower())
    if not match:
        raise argparse.ArgumentTypeError(f"invalid size {text!r}: expected a value such as 64M")
    number, prefix, suffix = match.groups()
    exponent = "kmgt".index(prefix) + 1 if prefix else 0
    return int(float(number) * (1000 if suffix == "b" else 1024) ** exponent)


def parse_duration(text):
    """Returns seconds, which is also the unit of a bare number."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?)(us|ms|s|m)?", text)
    if not match:
        raise argparse.ArgumentTypeError(f"invalid duration {text!r}: expected a value such as 3s")
    return float(match[1]) * {"us": 1e-6, "ms": 1e-3, "s": 1, "m": 60}[match[2] or "s"]


def parse_count(text):
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"invalid count {text!r}: expected a positive integer")
    return int(text)


def parse_setting(text):
    """Parses ROLE.KEY=VALUE into a pair. A VALUE that is not valid TOML is a string."""
    match = re.fullmatch(r"((?:manager|controller|replica)(?:-\d+)?(?:\.\w+)+)=(.+)", text)
    if not match:
        raise argparse.ArgumentTypeError(f"invalid setting {text!r}: expected ROLE.KEY=VALUE")
    try:
        return match[1], tomllib.loads(f"value = {match[2]}")["value"]
    except tomllib.TOMLDecodeError:
        return match[1], match[2]


def parse_binary_path(text):
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file; run `cargo build --release`")
    return Path(text).resolve()


def exit_unless_installed(parser, packages_by_program):
    if missing := [program for program in packages_by_program if not shutil.which(program)]:
        packages = sorted({packages_by_program[program] for program in missing})
        parser.exit(
            2,
            f"error: not found: {', '.join(missing)}\n"
            f"On Debian, run: apt-get install {' '.join(packages)}\n",
        )


def add_option(parser, flag, parse_value, default, description):
    description += "" if default is None else f" ({default})"
    parser.add_argument(flag, type=parse_value, default=default, help=description)


def add_binary_option(parser):
    parser.add_argument(
        "--binary",
        type=parse_binary_path,
        default=str(RELEASE_BINARY),
        help="the pipevol executable (default: target/release/pipevol)",
    )


def add_cluster_options(parser):
    """Adds --binary and --set, as `binary` and `settings` for TemporaryCluster."""
    add_binary_option(parser)
    parser.add_argument(
        "--set",
        dest="settings",
        type=parse_setting,
        action="append",
        default=[],
        metavar="ROLE.KEY=VALUE",
        help="a config key of a role or node, such as replica.direct_io=false; repeatable",
    )
