"""A Prometheus server that runs the sample config."""

import contextlib
import json
import shutil
import time
import urllib.error
import urllib.parse
import urllib.request

from harness import BackgroundCommand, HarnessError, run_command, select_free_ports, wait_until

INTERVAL = "500ms"
# A proxy in the environment could not reach this host's loopback address.
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Prometheus:
    """Starts the server. `cleanup` is the ExitStack that stops it."""

    def __init__(self, monitoring_directory, deployment, cleanup):
        directory = deployment.directory / "prometheus"
        config_path = write_config(directory, monitoring_directory, deployment)
        run_command(["promtool", "check", "config", "--lint-fatal", config_path])
        self._address = f"127.0.0.1:{select_free_ports(1)[0]}"
        self._start_time = time.time()
        arguments = [
            "prometheus",
            f"--config.file={config_path}",
            f"--storage.tsdb.path={directory / 'data'}",
            f"--web.listen-address={self._address}",
        ]
        self._server = cleanup.enter_context(BackgroundCommand(arguments))
        wait_until(self._is_ready, "Prometheus has loaded its rules")

    def list_rules(self):
        return [rule for group in self._get_data("rules")["groups"] for rule in group["rules"]]

    def query_history(self, query):
        """Returns the labels of each series that has had a value other than NaN."""
        interval = {"start": self._start_time, "end": time.time() + 1, "step": INTERVAL}
        return [
            series["metric"]
            for series in self._get_data("query_range", query=query, **interval)["result"]
            if any(value != "NaN" for _, value in series["values"])
        ]

    def wait_for_result(self, query):
        def get_result():
            return self._get_data("query", query=query)["result"]

        wait_until(get_result, f"`{query}` has a result", interval_s=0.1)

    def _is_ready(self):
        self._server.check_running()
        with contextlib.suppress(OSError, HarnessError):
            return self.list_rules()

    def _get_data(self, route, **parameters):
        url = f"http://{self._address}/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
        try:
            with HTTP_CLIENT.open(url, timeout=30) as response:
                return json.load(response)["data"]
        except urllib.error.HTTPError as error:
            raise HarnessError(f"{route} {parameters} failed: {error.read().decode()}") from None


def write_config(directory, monitoring_directory, deployment):
    """Follows docs/monitoring.md, and changes only the target and the intervals."""
    (directory / "pipevol").mkdir(parents=True)
    shutil.copy(monitoring_directory / "alerts.yml", directory / "pipevol")
    shutil.copy(deployment.manager_directory / "operator.pem", directory / "pipevol")
    token = deployment.read_config("manager")["credentials"]["read_only_token"]
    (directory / "pipevol/token").write_text(f"{token}\n")
    config = (monitoring_directory / "prometheus.yml").read_text().replace("15s", INTERVAL)
    path = directory / "prometheus.yml"
    path.write_text(config.replace("host-0:7400", deployment.manager_address))
    return path
