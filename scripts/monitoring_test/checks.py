"""Checks of the rules that Prometheus has loaded, and of the dashboard."""

import json
import re

from harness import HarnessError, report_progress

SELECTOR_PATTERN = r"\b(?:pipevol_\w+|up\b)(?:\{[^}]*\})?"
DASHBOARD_VARIABLES = {"$volume": "db", "$node": "replica-.*", "$__rate_interval": "1m"}


def check_runbook_links(rules, runbook_path):
    headings = re.findall(r"^#+ (.+)", runbook_path.read_text(), re.MULTILINE)
    links = tuple(f"/runbook.md#{heading.lower().replace(' ', '-')}" for heading in headings)
    for rule in rules:
        if not rule["annotations"].get("runbook_url", "").endswith(links):
            raise HarnessError(f"runbook_url of {rule['name']} names no section of {runbook_path}")


def check_unit_test_coverage(rules, test_path):
    for rule in rules:
        if f'alertname="{rule["name"]}"' not in test_path.read_text():
            raise HarnessError(f"no test in {test_path} expects {rule['name']} to fire")


def check_alert_inputs(rules, prometheus):
    """The unit tests define their own input series, so they cannot detect a renamed metric."""
    for rule in rules:
        label_names = re.findall(r"\$labels\.(\w+)", rule["annotations"]["summary"])
        selectors = re.findall(SELECTOR_PATTERN, rule["query"])
        if not selectors:
            raise HarnessError(f"{rule['name']} selects no pipevol metric")
        for selector in selectors:
            check_query(prometheus, rule["name"], selector, label_names)
    report_progress(f"the inputs of {len(rules)} alerts have data")


def check_dashboard(path, prometheus):
    dashboard = json.loads(path.read_text())
    for variable in dashboard["templating"]["list"]:
        if variable["type"] == "query":
            match = re.fullmatch(r"label_values\((.+), (\w+)\)", variable["query"])
            check_query(prometheus, f"variable {variable['name']}", match[1], [match[2]])
    panels = [panel for panel in dashboard["panels"] if panel["type"] != "row"]
    for panel in panels:
        for target in panel["targets"]:
            query = re.sub(r"\$\w+", lambda match: DASHBOARD_VARIABLES[match[0]], target["expr"])
            label_names = re.findall(r"\{\{(\w+)\}\}", target.get("legendFormat", ""))
            check_query(prometheus, f"panel {panel['title']!r}", query, label_names)
            # `or` can give a query a result although one of its selectors matches nothing.
            for selector in re.findall(SELECTOR_PATTERN, query):
                check_query(prometheus, f"panel {panel['title']!r}", selector, [])
    report_progress(f"the queries of {len(panels)} panels have data")


def check_query(prometheus, description, query, label_names):
    label_sets = prometheus.query_history(query)
    if not label_sets:
        raise HarnessError(f"{description}: `{query}` returned no data")
    if missing_names := [name for name in label_names if name not in label_sets[0]]:
        raise HarnessError(f"{description}: the result of `{query}` lacks labels {missing_names}")
