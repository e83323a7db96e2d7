"""Clients that close their connections with writes outstanding."""

import contextlib
import time

from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..nbd_client import parse_uri
from ..network import Listener, forward_connection
from ..promises import Promise
from ..sectors import get_block_sectors


def overwrite_abandoned_writes(context, volume, can_share_export):
    """Abandons a queue of writes, and overwrites their blocks starting with the last."""
    first_block = context.generator.randrange(1024)
    extents = [get_block_sectors(first_block + index) for index in range(200)]
    sector_count = context.generator.choice((1, 8))
    is_early = can_share_export and context.draw_boolean()
    early_connection = volume.wait_for_connection() if is_early else None
    with volume.wait_for_connection() as connection:
        for sectors in extents:
            connection.submit_operation(Operation(Kind.WRITE, sectors[:sector_count]))
        connection.transfer_bytes()
    with early_connection or volume.wait_for_connection() as connection:
        connection.execute_operations([Operation(Kind.WRITE, item) for item in reversed(extents)])
        connection.execute_operations([Operation(Kind.FLUSH)])
        time.sleep(0.2)
        connection.execute_operations([Operation(Kind.READ, item) for item in extents])


@register_episode(Promise.FENCED_WRITES, weight=2)
def abandon_connections(context):
    """Closes connections whose writes wait behind a limit or a slow disk, and overwrites them."""
    cluster = context.start_cluster()
    volume = context.create_volume(uses_tcp=context.draw_boolean())
    cluster.set_disk_faults(cluster.replicas, "--latency", "2ms")
    for flag, limit in (("--max-iops", 1000), ("--max-inflight", 8), ("--max-iops", 0)):
        volume.run_command("set", flag, limit)
        for _ in range(2):
            overwrite_abandoned_writes(context, volume, can_share_export=True)
        volume.run_workload(3000, connection_count=4, hot_share=0.7, connection_lifetime_s=0.1)
        volume.run_command("set", flag, 0)


@register_episode(Promise.FENCED_WRITES)
def abandon_proxied_connections(context):
    """Does the same through a proxy that delivers late, on a `--single-connection` export."""
    context.start_cluster()
    volume = context.create_volume()
    volume.run_command("detach")
    volume.attach_export("--single-connection")
    direct_uris, (_, address) = volume.uris, parse_uri(volume.uris[-1])
    delays_s = []

    def serve_client(client):
        delay_s = delays_s.pop() if delays_s else 0
        forward_connection(client, address, lambda is_reply: time.sleep(0 if is_reply else delay_s))

    with contextlib.closing(Listener(serve_client)) as proxy:
        volume.uris = [f"nbd://127.0.0.1:{proxy.port}/{volume.name}"]
        for delay_s in (0, 0.001, 0.003, 0.01, 0.03, 0.1, 0.2):
            delays_s.append(delay_s)
            overwrite_abandoned_writes(context, volume, can_share_export=False)
        # Each handshake displaces the other client.
        with volume.permit_outcomes(Outcome.DISCONNECTED):
            volume.run_workload(5000, connection_count=2, hot_share=0.7)
    volume.uris = direct_uris
