"""A volume with the record of everything that its clients sent and received."""

import contextlib
import dataclasses
import math
import re
import time

from harness import HarnessError, report_progress, wait_until

from . import history_checker
from .history import MUTATION_KINDS, Exemption, History, Kind, Operation, Outcome
from .nbd_client import NbdConnection
from .promises import Promise, Violation, require_condition
from .sectors import SECTORS_PER_BLOCK, SECTORS_PER_MIB, get_block_sectors
from .workload import Profile, Workload

DEFAULT_IO_TIMEOUT_S = 30
# The I/O timeout starts at admission, so a reply may also have waited in the socket.
REPLY_MARGIN_S = 5
# Longer than the manager's 60 s grace period for a replacement.
RECOVERY_TIMEOUT_S = 150
# Part of a volume's reason, and of the error of an attach.
FAILED_EXPORT_TEXT = "fails every request"


@dataclasses.dataclass
class Snapshot:
    # The creation, which joins `history` as a read once the contents are known.
    operation: Operation
    history: History


class RecordedVolume:
    def __init__(self, cluster, name, generator, initial_image=()):
        self.name = name
        # Workloads connect to all of these. The last is the current export.
        self.uris = []
        # Every URI that the volume has had. Old metadata can reopen one.
        self.attached_uris = set()
        self.snapshots = {}
        self.histories = [History(list(initial_image))]
        self.protocol_violations = []
        # Those that are running.
        self.workloads = []
        # The recorded clients stay below it. Another client may use the rest of the volume.
        self.max_sector_count = math.inf
        self._cluster = cluster
        self._generator = generator
        self._attach_arguments = ()
        # The --node of each attach. One that has timed out can still take effect.
        self._requested_nodes = []
        self._exemptions = []
        self._io_timeout_s = DEFAULT_IO_TIMEOUT_S
        self._snapshot_count = 0

    def run_command(self, verb, *arguments, **options):
        return self._cluster.run_logged_command("volume", verb, self.name, *arguments, **options)

    def attach_export(self, *arguments, keep_old_uris=False, **options):
        if "--node" in arguments:
            self._requested_nodes.append(arguments[arguments.index("--node") + 1])
        uri = self.run_command("attach", *arguments, **options)
        self.uris = [old for old in self.uris if keep_old_uris and old != uri] + [uri]
        self.attached_uris.add(uri)
        self._attach_arguments = arguments

    def start_migration(self, node):
        """Returns the URI of the second export. Workloads do not use it yet."""
        uri = self.run_command("attach", "--node", node, "--migrate")
        self.attached_uris.add(uri)
        self._attach_arguments = "--node", node
        return uri

    def has_local_client(self):
        """Returns whether a reboot of the controller's host also ends the export's client."""
        is_unix = self.uris[-1].startswith("nbd+unix")
        return is_unix and "--single-connection" not in self._attach_arguments

    def delete_volume(self):
        self.run_command("detach")
        self.run_command("delete", "--yes")
        self.uris = []

    def set_replica_count(self, replica_count):
        def has_replica_count():
            states = [replica["state"] for replica in self.get_status()["replicas"]]
            return states == ["healthy"] * replica_count

        self.run_command("set", "--replicas", replica_count)
        self.wait_for_recovery(has_replica_count, f"has {replica_count} replicas")

    def get_status(self):
        return self._cluster.get_volume(self.name)

    def list_members(self):
        replicas = self.get_status()["replicas"]
        return sorted(replica["node"] for replica in replicas if replica["state"] == "healthy")

    def wait_until_healthy(self):
        """Returns the status. It can be older than the last fault, so a flush must succeed first."""

        def get_healthy_status():
            with contextlib.suppress(HarnessError):
                status = self.get_status()
                # The runbook's last step after a salvage or a recovery releases the kept replicas.
                pattern = r"(\d+) writes that a (recovery or a )?salvage"
                if match := re.search(pattern, status["reason"] or ""):
                    self.run_command("accept-loss", "--blocks", match[1], "--yes")
                return status if status["state"] == "healthy" else None

        self.wait_until_serving()
        return self.wait_for_recovery(get_healthy_status, "is healthy")

    def wait_until_serving(self):
        def is_serving():
            return self.execute_operations([Operation(Kind.FLUSH)])[0].outcome is Outcome.OK

        self.wait_for_recovery(is_serving, "completes a flush")

    def wait_for_recovery(self, predicate, description):
        try:
            return wait_until(predicate, f"{self.name} {description}", RECOVERY_TIMEOUT_S, 0.2)
        except HarnessError as error:
            raise Violation(Promise.RECOVERY, f"{error}; status: {self.get_status()}") from None

    def get_replica_state(self, node):
        """Returns None if `node` has no replica of the volume."""
        replicas = self.get_status()["replicas"]
        return next((replica["state"] for replica in replicas if replica["node"] == node), None)

    def wait_for_rebuild(self, node):
        """Returns once the rebuild on `node` has started or ended."""
        self.wait_for_recovery(
            lambda: self.get_replica_state(node) in ("rebuilding", "healthy"), f"is copied to {node}"
        )

    def wait_for_requests(self, request_count=1000):
        """Waits until a running workload has sent request_count more requests."""
        operations = self.histories[-1].operations
        expected_count = len(operations) + request_count
        self.wait_for_recovery(lambda: len(operations) >= expected_count, "accepts requests")

    def open_connection(self, uri, is_structured=False):
        return self._connect(uri, self.histories[-1].operations, is_structured)

    def wait_for_connection(self, unrecorded_uri=None):
        def try_connection():
            with contextlib.suppress(OSError):
                if unrecorded_uri:
                    return self._connect(unrecorded_uri, [])
                return self.open_connection(self.uris[-1])

        return self.wait_for_recovery(try_connection, "accepts a connection")

    def execute_operations(self, operations):
        with self.wait_for_connection() as connection:
            return connection.execute_operations(operations)

    def start_workload(self, **profile_fields):
        defaults = {
            "connection_count": self._generator.choice((1, 2, 4, 4, 8)),
            "queue_depth": self._generator.choice((64, 128, 256, 256)),
        }
        # Each handshake with such an export closes the previous connection.
        if "--single-connection" in self._attach_arguments:
            defaults["connection_count"] = 1
        return Workload(self, Profile(**defaults | profile_fields), self._generator)

    def run_workload(self, request_count=1000, **profile_fields):
        with self.start_workload(**profile_fields):
            self.wait_for_requests(request_count)

    def write_and_flush(self, request_count=1000):
        self.run_workload(request_count)
        self.wait_until_serving()

    def fill_blocks(self):
        with self.wait_for_connection() as connection:
            connection.execute_operations(cover_export(connection, Kind.WRITE))
            connection.execute_operations([Operation(Kind.FLUSH)])

    def read_image(self, promise=Promise.NO_ERROR, unrecorded_uri=None):
        """Reads every sector. A failed read violates `promise`."""
        with self.wait_for_connection(unrecorded_uri) as connection:
            reads = connection.execute_operations(cover_export(connection, Kind.READ))
        for read in reads:
            description = f"{unrecorded_uri or self.name} is unreadable: {read}"
            require_condition(read.outcome is Outcome.OK, promise, description)
        return [value for read in reads for value in read.read_values]

    def probe_blocks(self, *kinds, uri=None):
        """Sends each kind of request to 32 often written blocks, and returns those that succeed."""
        probes = [
            Operation(kind, range(0) if kind is Kind.FLUSH else get_block_sectors(block_index))
            for kind in kinds
            for block_index in range(32)
        ]
        # An unavailable export may also refuse the handshake.
        with contextlib.suppress(OSError), self.open_connection(uri or self.uris[-1]) as connection:
            connection.execute_operations(probes)
        return [probe for probe in probes if probe.outcome is Outcome.OK]

    def require_failure(self, promise, *kinds, uri=None):
        if successes := self.probe_blocks(*kinds, uri=uri):
            raise Violation(promise, f"expected a failure: {successes[0]}")

    def require_join_before_service(self, node):
        """Call this while `node` has the only running replica. It may serve only as a committed member."""
        if successes := self.probe_blocks(Kind.READ, Kind.WRITE):
            message = f"{node} is no member, and has served {successes[0]}"
            require_condition(node in self.list_members(), Promise.NO_STALE_REPLICA, message)

    @contextlib.contextmanager
    def permit_disconnects(self, *killed_nodes):
        """Permits closed connections only if `killed_nodes` include a controller."""
        has_controller = set(killed_nodes) & set(self._cluster.controllers)
        with self.permit_outcomes(*[Outcome.DISCONNECTED] * bool(has_controller)):
            yield

    @contextlib.contextmanager
    def permit_outcomes(self, *outcomes, kinds=tuple(Kind)):
        exemption = Exemption(outcomes, kinds, time.monotonic())
        self._exemptions.append(exemption)
        yield
        exemption.end = time.monotonic()

    @contextlib.contextmanager
    def permit_outage(self, *other_outcomes):
        """Permits EIO, and shortens the I/O timeout to 1 s. Both ends need a manager."""
        with self.permit_outcomes(Outcome.EIO, *other_outcomes):
            self.run_command("set", "--io-timeout", "1s")
            self._io_timeout_s = 1
            yield
            self.wait_until_serving()
            self._io_timeout_s = DEFAULT_IO_TIMEOUT_S
            self.run_command("set", "--io-timeout", f"{DEFAULT_IO_TIMEOUT_S}s")

    def salvage_replicas(self):
        """Follows the runbook, after checking that the stale replicas do not serve without it."""
        for _ in range(2):
            self.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
        self.run_command("detach")
        self.run_command("salvage", "--yes")
        self.attach_export()

    def accept_loss(self, durable_before=math.inf):
        """Continues from the present contents, which must hold what was flushed by that time."""
        report_progress(f"accept a loss on {self.name}")
        previous, image = self.histories[-1], self.read_image(Promise.DURABLE, self.uris[-1])
        self.histories.append(History(image))
        for violation in history_checker.find_loss_violations(previous, image, durable_before):
            raise violation

    def has_failed_export(self):
        """Waits until the export either serves a read or is reported as failed.

        The reads are not recorded, because they may follow a permitted loss.
        """

        def get_export_state():
            reads = [Operation(Kind.READ, get_block_sectors(index)) for index in range(32)]
            with contextlib.suppress(OSError):
                with self._connect(self.uris[-1], []) as connection:
                    # One damaged index page can cover all the others.
                    last_block_index = connection.sector_count // SECTORS_PER_BLOCK - 1
                    reads.append(Operation(Kind.READ, get_block_sectors(last_block_index)))
                    connection.execute_operations(reads)
            if any(read.outcome is Outcome.OK for read in reads):
                return "serving"
            return FAILED_EXPORT_TEXT in (self.get_status()["reason"] or "") and "failed"

        return self.wait_for_recovery(get_export_state, "serves or reports a loss") == "failed"

    def require_failed_export(self):
        """Checks that every request fails, also after a repeated attach, which must be refused."""
        message = f"{self.name} serves, although no member proves that it has every write"
        require_condition(self.has_failed_export(), Promise.REPORTED_LOSS, message)
        try:
            self.run_command("attach", *self._attach_arguments)
        except HarnessError as error:
            require_condition("volume detach" in str(error), Promise.REPORTED_LOSS, str(error))
        else:
            raise Violation(Promise.REPORTED_LOSS, f"the failed export of {self.name} was attached")
        with self.permit_outcomes(Outcome.EIO, Outcome.DISCONNECTED):
            self.require_failure(Promise.REPORTED_LOSS, Kind.READ, *MUTATION_KINDS, Kind.FLUSH)

    def replace_failed_export(self):
        self.require_failed_export()
        self.run_command("detach")
        self.attach_export(*self._attach_arguments)

    def resume_after_reboot(self):
        """Follows a reboot of the controller and of every member, without a clean stop.

        The export must fail if its client can have survived. Otherwise it stays as it is.
        """
        if not self.has_local_client():
            self.replace_failed_export()

    def accept_reported_loss(self):
        """Permits the loss of unflushed writes only if the export fails until a detach."""
        if self.has_failed_export():
            with contextlib.ExitStack() as suspensions:
                for workload in self.workloads:
                    suspensions.enter_context(workload.suspend_clients())
                self.replace_failed_export()
                self.accept_loss()

    @contextlib.contextmanager
    def check_loss_report(self, is_flushed=False, may_serve=False, keeps_boot_id=True):
        """Checks whether the export has failed, against the restarts in the body.

        It may fail only if its controller was killed or replaced, and no member can prove continuity.
        It must fail if every member has also rebooted. Neither holds if its client has ended too.
        The body starts all nodes again.

        With is_flushed, no write may be lost in any case. With may_serve, the volume can also serve,
        move and evict members between the faults. Without keeps_boot_id, the body replaces the
        metadata, which then cannot prove that the client has ended.
        """
        start_time, status, members = time.monotonic(), self.get_status(), set(self.list_members())
        request_count = len(self._requested_nodes)
        with self._cluster.record_restarts() as restarts:
            yield restarts
        has_failed = self.has_failed_export()
        controllers = set(self._cluster.controllers if may_serve else [status["controller"]])
        proven_members = members - restarts.rebooted - restarts.restored
        eviction_count = self.get_status()["eviction_count"] - status["eviction_count"]
        has_no_proof = len(proven_members) <= (eviction_count if may_serve else 0)
        has_moved = bool(set(self._requested_nodes[request_count:]) - {status["controller"]})
        is_controller_lost = has_moved or bool(controllers & restarts.killed)
        may_lose = is_controller_lost and has_no_proof and proven_members != members
        has_client_ended = self.has_local_client() and controllers <= restarts.rebooted
        description = f"the export of {self.name}, with members {sorted(members)} and {restarts}"
        report_progress(f"has_failed={has_failed} for {description}")
        if has_failed:
            may_fail = may_lose and not (has_client_ended and keeps_boot_id)
            require_condition(may_fail, Promise.REPORTED_LOSS, f"needless failure of {description}")
            exemption = Exemption((Outcome.EIO,), tuple(Kind), start_time)
            self._exemptions.append(exemption)
            self.replace_failed_export() if is_flushed else self.accept_reported_loss()
            exemption.end = time.monotonic()
        elif may_lose and has_client_ended:
            if not is_flushed:
                self.accept_loss()
        else:
            must_fail = may_lose and members <= restarts.rebooted and not may_serve
            # A handover syncs every write, so only one that the new process has acknowledged is at risk.
            if replacement_time := restarts.replacement_times.get(status["controller"]):
                must_fail &= self._has_mutation_between(replacement_time, restarts.reboot_time)
            require_condition(not must_fail, Promise.REPORTED_LOSS, f"no failure of {description}")

    def create_snapshot(self, **options):
        """Returns the snapshot's name, as VOLUME@SNAPSHOT."""
        self._snapshot_count += 1
        name = f"{self.name}@s{self._snapshot_count}"
        start_time = time.monotonic()
        self._cluster.run_logged_command("snapshot", "create", name, **options)
        self.record_snapshot(name, start_time)
        return name

    def record_snapshot(self, name, start_time):
        """Records a snapshot whose cut lies between start_time and now."""
        operation = Operation(Kind.SNAPSHOT, start=start_time, outcome=Outcome.OK)
        operation.end = time.monotonic()
        self.snapshots[name] = Snapshot(operation, self.histories[-1])

    def list_snapshot_names(self):
        """Returns the names without the volume's."""
        return [item["name"] for item in self._cluster.run_json_command("snapshot", "list", self.name)]

    def read_snapshot(self, name):
        """Returns the snapshot's image, after comparing it with the earlier reads."""
        uri = self._cluster.run_command("snapshot", "attach", name)
        image = self.read_image(Promise.SNAPSHOTS, uri)
        self._cluster.run_command("snapshot", "detach", name)
        operation = self.snapshots[name].operation
        if operation.read_values is None:
            operation.sectors, operation.read_values = range(len(image)), image
            self.snapshots[name].history.operations.append(operation)
        history_checker.check_equal_images(operation.read_values, image, Promise.SNAPSHOTS, name)
        return image

    def delete_snapshot(self, name):
        self.read_snapshot(name)
        self._cluster.run_logged_command("snapshot", "delete", name, "--yes")
        del self.snapshots[name]

    def revert_to_snapshot(self, name):
        image = self.read_snapshot(name)
        self.run_command("detach")
        self._cluster.run_logged_command("snapshot", "revert", name, "--yes")
        self.histories.append(History(image))
        self.attach_export()

    def find_violations(self):
        yield from self.protocol_violations
        for history in self.histories:
            yield from history_checker.find_data_violations(history)
            yield from history_checker.find_reply_violations(history.operations, self._exemptions)

    def _has_mutation_between(self, start_time, end_time):
        """Whether one was sent in that interval, and was also acknowledged in it."""
        return any(
            item.kind in MUTATION_KINDS
            and item.outcome is Outcome.OK
            and start_time < item.start < item.end < end_time
            for item in self.histories[-1].operations
        )

    def _connect(self, uri, operations, is_structured=False):
        connection = NbdConnection(uri, operations, self._get_reply_timeout_s, is_structured)
        connection.sector_count = min(connection.sector_count, self.max_sector_count)
        return connection

    def _get_reply_timeout_s(self):
        return self._io_timeout_s + REPLY_MARGIN_S


def cover_export(connection, kind, sectors_per_request=SECTORS_PER_MIB):
    sectors = range(connection.sector_count)
    starts = sectors[::sectors_per_request]
    return [Operation(kind, sectors[start : start + sectors_per_request]) for start in starts]
