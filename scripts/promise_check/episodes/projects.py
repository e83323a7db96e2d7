"""Tenants whose concurrent requests meet quotas and revocations, while the managers fail."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from harness import HarnessError, report_progress
from harness.api import ApiClient

from ..episode import Context, register_episode
from ..promises import Promise, require_condition
from .metadata import copy_metadata, recover_with_all_nodes
from .random_faults import inject_process_fault, restart_nodes

MIB = 1 << 20
PROJECTS = "acme", "globex"
MAX_SIZE_MIB, MAX_VOLUME_COUNT, MAX_SNAPSHOT_COUNT = 16, 5, 4
THREADS_PER_PROJECT = 4


@dataclasses.dataclass
class ExpectedVolume:
    size_bytes: int
    snapshots: set[str] = dataclasses.field(default_factory=set)


def start_cluster(context: Context) -> None:
    context.start_cluster(uses_proxies=True, uses_etcd=context.draw_boolean(0.3))
    context.wait_for_feature_level()
    context.create_volume(size_mib=2)


def create_client(context: Context, token_name: str, project: str) -> ApiClient:
    client = context.cluster.create_api_client()
    arguments = "--project", project, "--role", "operator"
    client.token = context.cluster.run_logged_command("token", "create", token_name, *arguments)
    return client


@contextlib.contextmanager
def repeat_in_threads(functions: Sequence[Callable[[], None]]) -> Iterator[None]:
    stop_event = threading.Event()

    def repeat_function(function: Callable[[], None]) -> None:
        while not stop_event.wait(0.01):
            function()

    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        results = executor.map(repeat_function, functions)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def fail_leader(context: Context) -> None:
    cluster = context.cluster
    nodes = context.draw_subset(cluster.managers) or cluster.managers
    if context.draw_boolean(0.7):
        restart_nodes(context, *nodes)
    else:
        cluster.pause_nodes(*nodes)
        time.sleep(context.generator.choice((0.5, 4)))
    cluster.end_faults()
    context.count_mechanism("fault of a manager beside tenants")


class TenantThread:
    """Changes only the volumes that it has created, so the responses determine their state."""

    def __init__(self, context: Context, client: ApiClient, prefix: str) -> None:
        self.volumes: dict[str, ExpectedVolume] = {}
        self._context, self._client = context, client
        self._generator = random.Random(context.generator.getrandbits(64))
        self._names = (f"{prefix}-{index}" for index in itertools.count())

    def send_random_request(self) -> None:
        generator, new_name = self._generator, next(self._names)
        actions = "create", "resize", "snapshot", "snapshot", "clone", "delete snapshot", "delete"
        action = generator.choice(actions) if self.volumes else "create"
        if action == "create":
            size_bytes = generator.randint(1, 4) * MIB
            if self._try_change("POST", "", name=new_name, size_bytes=size_bytes):
                self.volumes[new_name] = ExpectedVolume(size_bytes)
            return
        name, volume = generator.choice(list(self.volumes.items()))
        snapshot = min(volume.snapshots, default=None)
        if action == "resize":
            if self._try_change("PATCH", f"/{name}", size_bytes=volume.size_bytes + MIB):
                volume.size_bytes += MIB
        elif action == "snapshot":
            if self._try_change("POST", f"/{name}/snapshots", name=new_name):
                volume.snapshots.add(new_name)
        elif action == "clone" and snapshot:
            if clone := self._try_change("POST", f"/{name}/snapshots/{snapshot}/clone", name=new_name):
                self.volumes[new_name] = ExpectedVolume(clone["size_bytes"])
        elif action == "delete snapshot" and snapshot:
            self._client.send_request("DELETE", f"/v1/volumes/{name}/snapshots/{snapshot}")
            volume.snapshots.remove(snapshot)
        elif action == "delete":
            self._client.send_request("DELETE", f"/v1/volumes/{name}")
            del self.volumes[name]

    def _try_change(self, method: str, path: str, **body: object) -> dict | None:
        """Returns None if the request was refused, after which it must have no effect."""
        try:
            response = self._client.send_request(method, f"/v1/volumes{path}", body)
        except HarnessError as error:
            # With one of three replica nodes down, a new volume has too few racks.
            if "quota_exceeded" not in str(error) and "placement_refused" not in str(error):
                raise
            self._context.count_mechanism("request refused by a quota", "quota_exceeded" in str(error))
            return None
        self._context.count_mechanism("request within a quota")
        return response


def check_quotas(client: ApiClient) -> None:
    """Each listing is one response, and so shows one instant."""
    volumes, snapshots = client.list_items("/v1/volumes"), client.list_items("/v1/snapshots")
    usage = sum(item["size_bytes"] for item in volumes) / MIB, len(volumes), len(snapshots)
    limits = MAX_SIZE_MIB, MAX_VOLUME_COUNT, MAX_SNAPSHOT_COUNT
    is_within = all(value <= limit for value, limit in zip(usage, limits, strict=True))
    require_condition(is_within, Promise.QUOTAS, f"usage {usage} exceeds {limits}")


def check_isolation(client: ApiClient, other_project: str) -> None:
    for path in "volumes", "snapshots", "events?limit=1000", "stats":
        text = json.dumps(client.send_request("GET", f"/v1/{path}"))
        has_foreign_name = other_project in text or '"v1"' in text
        require_condition(not has_foreign_name, Promise.PROJECTS, f"{path} shows {text[:2000]}")


def check_catalog(context: Context, project: str, expected: dict[str, ExpectedVolume]) -> None:
    client = context.cluster.create_api_client()
    actual = {}
    for volume in client.list_items(f"/v1/volumes?project={project}"):
        snapshots = client.list_items(f"/v1/volumes/{volume['name']}/snapshots")
        names = {snapshot["name"] for snapshot in snapshots}
        actual[volume["name"].split(":")[1]] = ExpectedVolume(volume["size_bytes"], names)
    require_condition(actual == expected, Promise.QUOTAS, f"found {actual}, expected {expected}")
    (usage,) = (item["usage"] for item in client.list_items("/v1/projects") if item["name"] == project)
    expected_usage = {
        "size_bytes": sum(volume.size_bytes for volume in expected.values()),
        "volume_count": len(expected),
        "snapshot_count": sum(len(volume.snapshots) for volume in expected.values()),
    }
    require_condition(usage == expected_usage, Promise.QUOTAS, f"{usage}, expected {expected_usage}")


@register_episode(Promise.QUOTAS, Promise.PROJECTS, weight=3)
def exhaust_quotas(context: Context) -> None:
    """Creates, grows, snapshots, clones and deletes volumes at two projects' limits, through faults."""
    start_cluster(context)
    quota = "--max-size", f"{MAX_SIZE_MIB}M", "--max-volumes", MAX_VOLUME_COUNT
    threads: dict[str, list[TenantThread]] = {}
    functions: list[Callable[[], None]] = []
    for project, other_project in itertools.permutations(PROJECTS):
        options = *quota, "--max-snapshots", MAX_SNAPSHOT_COUNT, *context.draw_subset(["--encrypt"])
        context.cluster.run_logged_command("project", "create", project, *options)
        client = create_client(context, f"{project}-ci", project)
        # Both projects use the same names.
        threads[project] = [TenantThread(context, client, f"t{n}") for n in range(THREADS_PER_PROJECT)]
        functions += [thread.send_random_request for thread in threads[project]]
        functions += [partial(check_quotas, client), partial(check_isolation, client, other_project)]
    with context.volumes[0].start_workload(queue_depth=16), repeat_in_threads(functions):
        for _ in range(6):
            time.sleep(context.generator.uniform(0.2, 1.5))
            (fail_leader if context.draw_boolean(0.7) else inject_process_fault)(context)
    for project, items in threads.items():
        expected = {name: volume for item in items for name, volume in item.volumes.items()}
        check_catalog(context, project, expected)


def is_accepted(client: ApiClient) -> bool:
    try:
        client.send_request("GET", "/v1/volumes", timeout_s=0)
    except HarnessError:
        return False
    return True


@register_episode(Promise.REVOCATION, Promise.METADATA, weight=3)
def revoke_tokens(context: Context) -> None:
    """Revokes tokens in use, and at once kills nodes or returns to metadata in which they are valid."""
    start_cluster(context)
    cluster, generator, (volume,) = context.cluster, context.generator, context.volumes
    cluster.run_logged_command("project", "create", PROJECTS[0])
    valid_client, *clients = (create_client(context, f"t{n}", PROJECTS[0]) for n in range(5))
    old_metadata = cluster.back_up_metadata(), copy_metadata(cluster)
    revoked_tokens: list[str] = []

    def use_revoked_tokens(url: str) -> None:
        client = cluster.create_api_client()
        client.manager_urls = [url]
        for index, token in enumerate(list(revoked_tokens), 1):
            client.token = token
            require_condition(not is_accepted(client), Promise.REVOCATION, f"{url} accepts t{index}")

    functions = [partial(use_revoked_tokens, url) for url in valid_client.manager_urls]
    with repeat_in_threads(functions):
        for index, client in enumerate(clients, 1):
            client.send_request("GET", "/v1/volumes")
            # A minority of the nodes misses the revocation, and is the first to report afterwards.
            absent_nodes = context.draw_subset([generator.choice(cluster.replicas)])
            cluster.kill_nodes(*absent_nodes)
            with cluster.start_command("token", "revoke", f"t{index}") as command:
                if context.draw_boolean(0.3):
                    time.sleep(generator.uniform(0, 0.05))
                    restart_nodes(context, *cluster.managers)
                command.wait_for_output()
            revoked_tokens.append(client.token)
            report_progress(f"t{index} is revoked")
            context.count_mechanism("revocation")
            cluster.kill_nodes(*context.draw_subset(cluster.nodes))
            if context.draw_boolean(0.7):
                cluster.kill_nodes(*cluster.nodes)
                cluster.replace_metadata(generator.choice(old_metadata))
                cluster.start_nodes(*cluster.managers, *absent_nodes)
                time.sleep(generator.choice((0.5, 6)))
                recover_with_all_nodes(cluster, volume)
            cluster.end_faults()
            valid_client.send_request("GET", "/v1/volumes")
            volume.wait_until_healthy()
