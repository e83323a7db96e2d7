"""A client of the managers' HTTP API."""

import http.client
import json
import threading
import time
import tomllib
import uuid
from pathlib import Path
from urllib.parse import urlsplit

from .commands import HarnessError

RESPONSE_TIMEOUT_S = 10
RETRY_DELAY_S = 0.05


class ApiClient:
    """Retries and fails over between managers. Threads may share one client."""

    def __init__(self, config_path):
        config = tomllib.loads(Path(config_path).read_text())
        self.manager_urls = config["managers"]
        self.token = config["token"]
        self._leader_index = 0
        self._thread_state = threading.local()

    def send_request(self, method, path, body=None, timeout_s=60):
        """Returns the JSON response to a path such as /v1/status, once the effect is complete."""
        return json.loads(self._send_with_retries(method, path, body, timeout_s)[1])

    def list_items(self, path):
        """Returns the items of all pages of a list such as /v1/volumes."""
        items, query = [], ""
        while True:
            response, content = self._send_with_retries("GET", path + query)
            items += json.loads(content)
            if not (last_name := response.getheader("Pipevol-Next-After")):
                return items
            query = f"?after={last_name}"

    def get_metrics_text(self):
        """Returns the leader's metrics."""
        self.send_request("GET", "/v1/status")
        return self.get_text("/metrics")

    def get_text(self, path):
        return self._send_with_retries("GET", path)[1].decode()

    def _send_with_retries(self, method, path, body=None, timeout_s=60):
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
            "Idempotency-Key": uuid.uuid4().hex,
        }
        payload = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + timeout_s
        index = self._leader_index
        while True:
            connection = self._get_connection(self.manager_urls[index])
            try:
                connection.request(method, path, payload, headers)
                response = connection.getresponse()
                status, content = response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                status, content = 503, repr(error).encode()
            if status == 200:
                self._leader_index = index
                return response, content
            if status not in (202, 503) or time.monotonic() >= deadline:
                raise HarnessError(f"{method} {path} failed ({status}): {content.decode()}")
            if status == 503:
                index = (index + 1) % len(self.manager_urls)
                time.sleep(RETRY_DELAY_S)

    def _get_connection(self, url):
        connections = vars(self._thread_state)
        if url not in connections:
            address = urlsplit(url).netloc
            connections[url] = http.client.HTTPConnection(address, timeout=RESPONSE_TIMEOUT_S)
        return connections[url]
