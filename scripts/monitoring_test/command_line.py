"""Tests the alert rules, the scrape config and the dashboard against a real Prometheus."""

import argparse
import contextlib
import shutil
import sys
from pathlib import Path

from harness import HarnessError, exit_on_stop_signals, report_progress, run_command
from harness.cluster import create_temporary_directory
from harness.options import add_binary_option

from . import checks
from .deployment import Deployment
from .prometheus import Prometheus
from .scenario import run_scenario

REPOSITORY = Path(__file__).resolve().parents[2]
MONITORING_DIRECTORY = REPOSITORY / "monitoring"


def run_checks(binary):
    run_command(["promtool", "test", "rules", MONITORING_DIRECTORY / "alerts.test.yml"])
    with contextlib.ExitStack() as cleanup:
        directory = create_temporary_directory(cleanup, "/dev/shm")
        deployment = Deployment(binary, directory, cleanup)
        prometheus = Prometheus(MONITORING_DIRECTORY, deployment, cleanup)
        rules = prometheus.list_rules()
        checks.check_runbook_links(rules, REPOSITORY / "docs/runbook.md")
        checks.check_unit_test_coverage(rules, MONITORING_DIRECTORY / "alerts.test.yml")
        run_scenario(deployment, prometheus)
        checks.check_alert_inputs(rules, prometheus)
        checks.check_dashboard(MONITORING_DIRECTORY / "dashboard.json", prometheus)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    options = parser.parse_args()
    for program in ("prometheus", "promtool"):
        if not shutil.which(program):
            parser.error(f"{program} is not on PATH; scripts/test puts it in target/tools/bin")
    exit_on_stop_signals()
    try:
        run_checks(options.binary)
    except HarnessError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    report_progress("monitoring test passed")
    return 0
