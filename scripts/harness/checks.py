"""Assertions that the tests share."""

import contextlib
import re

from .commands import HarnessError
from .results import report_progress


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


@contextlib.contextmanager
def expect_failure(message_pattern):
    """Raises HarnessError unless the body raises one that matches message_pattern."""
    try:
        yield
    except HarnessError as error:
        if not (match := re.search(message_pattern, str(error))):
            raise
        report_progress(f"failed as expected: {match[0]}")
    else:
        raise HarnessError(f"a check passed, expected a failure that matches {message_pattern!r}")
