"""Random combinations of the faults after which no write may be missing without a report."""

import contextlib
import functools
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise
from ..volume import FAILED_EXPORT_TEXT

ROUND_COUNT = 3
COMMAND_TIMEOUT_S = 3


class FaultMixer:
    """Each round starts healthy, takes data from at most one disk, and adds other faults."""

    def __init__(self, context):
        self._context = context
        self._cluster = context.cluster
        self._generator = context.generator
        self._old_images = self._cluster.capture_disks(*self._cluster.replicas)

    def run_round(self):
        self._lose_disk_data(self._generator.choice(self._cluster.replicas))
        steps = [self._stop_node, self._stop_node, self._pause_node, self._partition_network]
        steps += [self._restart_node, self._restart_node, self._reset_connections]
        steps += [self._fail_one_connection, self._start_handover]
        steps += [self._delay_disk, self._create_snapshot, self._force_attach, self._end_outages]
        steps += [self._kill_etcd_member] * bool(self._cluster.etcd)
        for run_step in self._generator.choices(steps, k=self._generator.randint(3, 8)):
            run_step()
            time.sleep(self._generator.choice((0, 0.02, 0.1, 0.5, 1.5)))
        self._cluster.end_faults()

    def _lose_disk_data(self, node):
        fault = self._generator.choice(("none", "wipe", "old image", "power loss"))
        if fault == "wipe":
            self._cluster.wipe_disks(node)
        elif fault == "old image":
            self._cluster.restore_disks({node: self._old_images[node]})
        elif fault == "power loss":
            with self._cluster.cut_power_after([node], self._generator):
                time.sleep(self._generator.uniform(0, 0.3))

    def _select_node(self):
        return self._generator.choice(self._cluster.nodes)

    def _stop_node(self):
        halt_hosts = functools.partial(self._cluster.halt_hosts, keeps_local_clients=True)
        self._generator.choice((self._cluster.kill_nodes, halt_hosts))(self._select_node())

    def _restart_node(self):
        restart_nodes(self._context, self._select_node())

    def _pause_node(self):
        self._cluster.pause_nodes(self._select_node())

    def _partition_network(self):
        nodes = self._context.shuffle_items(self._cluster.nodes)
        count, is_one_way = self._generator.randint(1, 3), self._context.draw_boolean(0.3)
        self._cluster.network.partition_nodes(nodes[:count], nodes[count:], is_one_way)

    def _reset_connections(self):
        node = self._generator.choice(self._cluster.replicas + self._cluster.managers)
        self._cluster.network.reset_connections(node)

    def _fail_one_connection(self):
        network, node = self._cluster.network, self._generator.choice(self._cluster.replicas)
        faults = network.reset_one_connection, network.hold_one_connection
        self._generator.choice(faults)(node, self._generator)

    def _start_handover(self):
        node = self._generator.choice(self._cluster.controllers)
        if self._cluster.get_pid(node) and node not in self._cluster.old_nodes:
            self._context.enter_context(self._cluster.start_handover(node))

    def _end_outages(self):
        self._cluster.network.heal_partitions()
        self._cluster.resume_nodes(*self._cluster.nodes)

    def _kill_etcd_member(self):
        index = self._generator.randrange(3)
        report_progress(f"kill etcd member {index}")
        self._cluster.etcd.kill_members([index])

    def _delay_disk(self):
        node = self._generator.choice(self._cluster.replicas)
        flag = self._generator.choice(("--latency", "--flush-stall", "--disk-stall"))
        delay = self._generator.choice(("5ms", "50ms", "600ms"))
        with tolerate_command_failure():
            self._cluster.set_disk_faults([node], flag, delay, timeout_s=COMMAND_TIMEOUT_S)

    def _create_snapshot(self):
        volume = self._generator.choice(self._context.volumes)
        with tolerate_command_failure():
            volume.create_snapshot(timeout_s=COMMAND_TIMEOUT_S)

    def _force_attach(self):
        volume = self._generator.choice(self._context.volumes)
        arguments = "--force", "--node", self._generator.choice(self._cluster.controllers)
        with tolerate_command_failure():
            volume.attach_export(*arguments, keep_old_uris=True, timeout_s=COMMAND_TIMEOUT_S)


@contextlib.contextmanager
def tolerate_command_failure():
    """A command may fail during other faults, and may still take effect later."""
    try:
        yield
    except HarnessError as error:
        report_progress(str(error))


def restart_nodes(context: Context, *nodes: str) -> None:
    """Kills them together, and starts them in order. Other faults can keep `pipevol up` from returning."""
    context.cluster.kill_nodes(*nodes)
    for node in nodes:
        with tolerate_command_failure():
            context.cluster.spawn_node(node, COMMAND_TIMEOUT_S)


def inject_process_fault(context: Context) -> None:
    """Kills, stops, pauses or cuts off a node, or kills all, and ends that fault. It needs proxies.

    Only the end of a controller may close a client's connection.
    """
    cluster, generator = context.cluster, context.generator
    node = generator.choice(cluster.nodes + cluster.controllers)
    fault = generator.choice(("kill", "kill", "kill all", "stop", "pause", "partition"))
    ended_nodes = {"kill": [node], "stop": [node], "kill all": cluster.nodes}.get(fault, [])
    with contextlib.ExitStack() as permissions:
        for volume in context.volumes:
            permissions.enter_context(volume.permit_disconnects(*ended_nodes))
        if fault == "pause":
            cluster.pause_nodes(node)
        elif fault == "partition":
            cluster.network.partition_nodes([node], cluster.nodes)
        elif fault == "stop":
            cluster.stop_nodes(node)
        else:
            cluster.kill_nodes(*ended_nodes)
        time.sleep(generator.choice((0, 0.5, 3)))
        cluster.end_faults()


def supersede_forced_attaches(volume):
    """One whose command timed out could still take effect. A failed export refuses them all."""
    node = volume.get_status()["controller"]
    try:
        volume.attach_export("--force", "--node", node, keep_old_uris=True)
    except HarnessError as error:
        if FAILED_EXPORT_TEXT not in str(error):
            raise


def run_random_rounds(context, prepare_round=lambda: None, **topology_fields):
    replica_count = context.generator.choice((3, 3, 4))
    context.start_cluster(
        replica_count=replica_count, controller_count=2, uses_proxies=True, **topology_fields
    )
    for _ in range(context.generator.choice((1, 1, 2))):
        context.create_volume(uses_tcp=False)
    mixer = FaultMixer(context)
    for _ in range(ROUND_COUNT):
        prepare_round()
        with contextlib.ExitStack() as workloads:
            for volume in context.volumes:
                # No round lasts as long as the I/O timeout, so no request may fail.
                workloads.enter_context(volume.permit_outcomes(Outcome.DISCONNECTED))
                lifetime_s = context.generator.choice((0.5, 3, 1000))
                flush_share = context.generator.choice((0, 0.02))
                workloads.enter_context(
                    volume.start_workload(connection_lifetime_s=lifetime_s, flush_share=flush_share)
                )
                volume.wait_for_requests(500)
            with contextlib.ExitStack() as checks:
                for volume in context.volumes:
                    checks.enter_context(volume.check_loss_report(may_serve=True))
                mixer.run_round()
                for volume in context.volumes:
                    supersede_forced_attaches(volume)
            for volume in context.volumes:
                volume.wait_until_serving()
                volume.wait_for_requests()
        for volume in context.volumes:
            volume.read_image()
            volume.wait_until_healthy()


@register_episode(Promise.NO_STALE_REPLICA, Promise.DURABLE, Promise.SNAPSHOTS, weight=6)
def mix_faults(context):
    """Combines kills, reboots, pauses, partitions, disk loss, snapshots and forced attaches."""
    run_random_rounds(context, uses_etcd=False)


@register_episode(Promise.NO_STALE_REPLICA, Promise.DURABLE, Promise.SNAPSHOTS, weight=2)
def mix_faults_on_etcd(context):
    """Does the same with three managers, and also kills etcd members."""
    run_random_rounds(context, uses_etcd=True)
