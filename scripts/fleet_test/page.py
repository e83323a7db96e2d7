"""Uses the fleet page in headless Chromium, while one node is slow and one rack is lost."""

import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from harness import HarnessError, wait_until

from .fleet import Fleet

if TYPE_CHECKING:
    from playwright.sync_api import Page

# Only a volume's own view shows the first. With the second, the manager marks the disk as slow.
LOW_LATENCY_US, HIGH_LATENCY_US = 50_000, 2_000_000
# The first volume has the most requests.
BUSY_VOLUME = "volume-0"
MARKUP = "<img id=injected src=x>"


class Visitor:
    """Times each view from the action until its text is shown, and saves a screenshot."""

    def __init__(self, page: "Page", directory: Path, metrics: dict[str, float]) -> None:
        self.page, self._directory, self._metrics = page, directory, metrics
        self.errors: list[str] = []
        self.urls: list[str] = []
        page.on("pageerror", lambda error: self.errors.append(str(error)))
        page.on("request", lambda request: self.urls.append(f"{request.method} {request.url}"))

    def submit_form(self, field: str, value: str, view: str, expected_text: str) -> None:
        self.page.fill(f"input[name={field}]", value)
        started_at = time.monotonic()
        self.page.keyboard.press("Enter")
        self._wait_for_view(started_at, view, expected_text)

    def open_url(self, url: str, view: str, expected_text: str) -> None:
        started_at = time.monotonic()
        self.page.goto(url)
        self._wait_for_view(started_at, view, expected_text)

    def expect_text(self, text: str) -> None:
        self.page.get_by_text(text).first.wait_for()

    def _wait_for_view(self, started_at: float, view: str, expected_text: str) -> None:
        try:
            self.expect_text(expected_text)
            self._metrics[f"{view}_view_s"] = time.monotonic() - started_at
        finally:
            self.page.screenshot(path=self._directory / f"{view}.png", full_page=True)


def use_fleet_page(fleet: Fleet, metrics: dict[str, float]) -> None:
    from playwright.sync_api import sync_playwright

    api = fleet.api
    replicas = api.send_request("GET", f"/v1/volumes/{BUSY_VOLUME}")["replicas"]
    nodes = [replica["node"] for replica in replicas]
    slow_node = nodes[0]
    rack_index, rack = next(entry for entry in enumerate(fleet.racks) if not {*entry[1]} & {*nodes})
    token = api.send_request("POST", "/v1/tokens", {"name": "page", "role": "reader"})["token"]
    fleet.options.screenshots.mkdir(parents=True, exist_ok=True)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=fleet.options.chromium)
        page = browser.new_page(viewport={"width": 1400, "height": 900})
        page.set_default_timeout(1000 * fleet.options.timeout)
        visitor = Visitor(page, fleet.options.screenshots, metrics)
        origin = api.manager_urls[0].rstrip("/")
        visitor.open_url(f"{origin}/ui", "sign_in", "Sign in")
        visitor.submit_form("token", token[:-1], "wrong_token", "token")
        page.locator("#error").wait_for()
        visitor.submit_form("token", token, "healthy_fleet", "Racks")
        try:
            set_latency(fleet, slow_node, LOW_LATENCY_US)
            finding = f"The replica on {slow_node} takes up to"
            path = f"/v1/volumes/{BUSY_VOLUME}/history"
            wait_for_response(fleet, path, lambda body: is_injected_delay(body["finding"], finding))
            visitor.submit_form("volume", BUSY_VOLUME, "slow_volume", finding)
            visitor.expect_text("its disk is slow")
            set_latency(fleet, slow_node, HIGH_LATENCY_US)
            wait_for_response(
                fleet, "/v1/status", lambda status: slow_node in (s["node"] for s in status["slow"])
            )
            visitor.open_url(f"{origin}/ui#node={slow_node}", "slow_node", "is slow:")
            fleet.cluster.signal_nodes(signal.SIGKILL, *rack)
            wait_for_response(
                fleet, "/v1/status", lambda status: status["replicas"]["down"] >= len(rack)
            )
            visitor.open_url(f"{origin}/ui#", "lost_rack", f"rack rack-{rack_index + 1}")
            page.locator("section", has_text="Needs attention").get_by_text(slow_node).first.click()
            visitor.expect_text(f"Node {slow_node}")
            visitor.open_url(f"{origin}/ui#volume={quote(MARKUP)}", "markup", "injected")
        finally:
            set_latency(fleet, slow_node, 0)
            fleet.restart_processes(*rack)
        check_visit(visitor, origin)
    fleet.wait_until_healthy()


def is_injected_delay(finding: str, prefix: str) -> bool:
    """A busy machine can make that replica the slowest before the injected latency shows."""
    if not finding.startswith(prefix):
        return False
    return 1000 * float(finding.removeprefix(prefix).split()[0]) >= LOW_LATENCY_US


def check_visit(visitor: Visitor, origin: str) -> None:
    if visitor.errors:
        raise HarnessError(f"the page's scripts failed: {visitor.errors}")
    if visitor.page.locator("#injected").count():
        raise HarnessError("the page parsed a name as markup")
    if requests := [url for url in visitor.urls if not url.startswith(f"GET {origin}/")]:
        raise HarnessError(f"the page sent requests other than GET to its manager: {requests}")


def set_latency(fleet: Fleet, node: str, latency_us: int) -> None:
    fleet.api.send_request("PUT", f"/v1/nodes/{node}/faults", {"latency_us": latency_us})


def wait_for_response(fleet: Fleet, path: str, is_expected: Callable[[Any], object]) -> None:
    def is_ready() -> bool:
        return bool(is_expected(fleet.api.send_request("GET", path)))

    wait_until(is_ready, f"{path} shows the fault", fleet.options.timeout, 0.25)
