"""What a trial needs from the machine."""

import os
import shutil

from harness.options import TARGET_DIRECTORY


class UnmetRequirement(Exception):
    """The trial is reported as skipped, with this message."""


def require_root(purpose):
    if os.geteuid() != 0:
        raise UnmetRequirement(f"{purpose} needs root")


def find_program(name):
    """Searches PATH, then the tools that scripts/test has unpacked."""
    if path := shutil.which(name) or shutil.which(name, path=TARGET_DIRECTORY / "tools/bin"):
        return path
    raise UnmetRequirement(f"{name} is not on PATH")
