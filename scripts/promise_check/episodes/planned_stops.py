"""Stops and restarts that an operator orders, alone and with a fault."""

import signal
import time

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise


@register_episode(Promise.PLANNED_STOPS, Promise.NO_ERROR, weight=2)
def stop_replicas_under_load(context: Context) -> None:
    """Stops one to three replica nodes at once, while another node fails or the stop is cut short."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume()
    with volume.start_workload(flush_share=generator.choice((0, 0.02))):
        for _ in range(5):
            volume.wait_until_healthy()
            volume.wait_for_requests()
            stopping = generator.sample(cluster.replicas, generator.choice((1, 1, 2, 3)))
            others = [node for node in cluster.replicas + cluster.managers if node not in stopping]
            if context.draw_boolean(0.3):
                cluster.set_disk_faults(stopping, "--latency", "50ms")
            cluster.signal_nodes(signal.SIGTERM, *stopping)
            time.sleep(generator.choice((0, 0.002, 0.02)))
            faults = cluster.kill_nodes, cluster.halt_hosts, cluster.pause_nodes
            generator.choice(faults)(*generator.sample(others, generator.randint(0, 1)))
            if context.draw_boolean(0.7):
                cluster.stop_nodes(*stopping)
            generator.choice((cluster.kill_nodes, cluster.halt_hosts))(*stopping)
            cluster.end_faults()


@register_episode(Promise.PLANNED_STOPS, Promise.DURABLE)
def stop_and_reboot_every_host(context: Context) -> None:
    """Stops a replica, then the controller, then the rest, and reboots all. Nothing may be lost."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.start_workload(flush_share=0), volume.permit_outcomes(Outcome.DISCONNECTED):
        for _ in range(3):
            volume.wait_until_healthy()
            volume.wait_for_requests()
            cluster.stop_nodes(
                *context.generator.sample(cluster.replicas, context.generator.randint(0, 2))
            )
            volume.wait_for_requests()
            cluster.stop_nodes(*cluster.controllers)
            cluster.stop_nodes(*cluster.nodes)
            cluster.halt_hosts(*cluster.nodes)
            for node in context.shuffle_items(cluster.nodes):
                cluster.start_nodes(node)
            volume.wait_until_serving()


@register_episode(Promise.PLANNED_STOPS, Promise.NO_ERROR)
def restart_daemons_in_place(context: Context) -> None:
    """Runs `node restart` for the manager and the replicas, and then `cluster restart`, under load."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.start_workload():
        for node in context.shuffle_items(cluster.replicas + cluster.managers):
            volume.wait_for_requests()
            cluster.run_logged_command("node", "restart", node)
        volume.wait_until_healthy()
        cluster.run_logged_command("cluster", "restart")
        volume.wait_for_requests()
