"""Code that the scripts share. It needs only the standard library of Python 3.11."""

from .api import ApiClient
from .cluster import TemporaryCluster
from .commands import BackgroundCommand, HarnessError, exit_on_stop_signals, run_command, wait_until
from .options import add_cluster_options, parse_duration, parse_size
from .results import ResultLog, format_table, read_records, report_progress
from .system import (
    get_allocated_bytes,
    get_core_count,
    raise_open_file_limit,
    read_process_usage,
    select_free_ports,
    sum_process_usage,
)

__all__ = [
    "ApiClient",
    "BackgroundCommand",
    "HarnessError",
    "ResultLog",
    "TemporaryCluster",
    "add_cluster_options",
    "exit_on_stop_signals",
    "format_table",
    "get_allocated_bytes",
    "get_core_count",
    "parse_duration",
    "parse_size",
    "raise_open_file_limit",
    "read_process_usage",
    "read_records",
    "report_progress",
    "run_command",
    "select_free_ports",
    "sum_process_usage",
    "wait_until",
]
