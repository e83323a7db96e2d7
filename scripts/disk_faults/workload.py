"""A volume with its snapshots and clones: their load, their operations and their check."""

import itertools

from harness import HarnessError, nbd, wait_until
from harness.checks import require_condition

from .block_model import BLOCK_BYTES, BlockModel, generate_block

VOLUME = "origin"
INITIAL_BYTES = 32 << 20
WRITER_COUNT = 4
# Each writer has every WRITER_COUNT-th stripe to itself.
STRIPE_BLOCK_COUNT = 64
GROWTH_BYTES = WRITER_COUNT * STRIPE_BLOCK_COUNT * BLOCK_BYTES
MAX_SNAPSHOT_COUNT = 3
MAX_CLONE_COUNT = 2
TRIM_PROBABILITY = 0.02
READ_BYTES = 1 << 20


class Workload:
    def __init__(self, cluster, power_loss, shard_count):
        """power_loss is an Event that interrupts the current operation."""
        self._power_loss = power_loss
        self._cluster = cluster
        self._name_indexes = itertools.count()
        # By the name of a volume or by VOLUME@SNAPSHOT, oldest first.
        self._models = {VOLUME: BlockModel(INITIAL_BYTES)}
        # The subject of an interrupted creation or deletion, which may or may not exist.
        self._uncertain_name = None
        self.current_operation = None
        flags = [f"--size={INITIAL_BYTES}", "--replicas=1", f"--shards={shard_count}"]
        cluster.run_command("volume", "create", VOLUME, *flags)

    def list_writers(self, includes_clones):
        """Returns the first three arguments of each call of write_until_resized."""
        names = [VOLUME, *(self._list_names("clone") if includes_clones else [])]
        pairs = [(self._attach_export(name), self._models[name]) for name in names]
        return [(*pair, index) for pair in pairs for index in range(WRITER_COUNT)]

    def rotate_snapshots(self):
        if len(snapshots := self._list_names(f"{VOLUME}@")) >= MAX_SNAPSHOT_COUNT:
            self._delete_subject(snapshots[0])
        name = f"{VOLUME}@s{next(self._name_indexes)}"
        with self._models[VOLUME].record_snapshot() as self._models[name]:
            self._run_operation(name, "snapshot", "create", name)

    def rotate_clones(self):
        if not self._list_names(f"{VOLUME}@"):
            self.rotate_snapshots()
        if len(clones := self._list_names("clone")) >= MAX_CLONE_COUNT:
            self._delete_subject(clones[0])
        name, snapshot = f"clone-{next(self._name_indexes)}", self._list_names(f"{VOLUME}@")[-1]
        self._models[name] = self._models[snapshot].create_clone()
        self._run_operation(name, "volume", "clone", snapshot, name)

    def grow_volume(self):
        model = self._models[VOLUME]
        size_bytes = model.size_bytes + GROWTH_BYTES
        self._run_operation(None, "volume", "resize", VOLUME, f"--size={size_bytes}")
        model.size_bytes = size_bytes

    def flush_volume(self):
        versions = self._models[VOLUME].begin_flush()
        with nbd.NbdClient(self._attach_export(VOLUME)) as client:
            client.execute_request(nbd.CMD_FLUSH)
        self._models[VOLUME].mark_durable(versions)

    def check_contents(self):
        """Reads every block of every volume and snapshot. Returns the block count."""
        self._settle_uncertain_name()
        for name, model in self._models.items():
            with nbd.NbdClient(self._attach_export(name)) as client:
                offsets = range(0, client.size_bytes, READ_BYTES)
                content = b"".join(read_chunk(client, name, offset) for offset in offsets)
                if get_noun(name) == "volume":
                    client.execute_request(nbd.CMD_FLUSH)
            model.check_content(name, content)
            self._cluster.run_command(get_noun(name), "detach", name)
        return sum(model.size_bytes for model in self._models.values()) // BLOCK_BYTES

    def _settle_uncertain_name(self):
        """A takeover completes or discards an interrupted operation before its volume serves."""
        self._attach_export(VOLUME)
        snapshots = self._cluster.run_json_command("snapshot", "list", VOLUME)
        names = [f"{VOLUME}@{snapshot['name']}" for snapshot in snapshots]
        names += [volume["name"] for volume in self._cluster.run_json_command("volume", "list")]
        if self._uncertain_name not in names:
            self._models.pop(self._uncertain_name, None)
        self._uncertain_name = self.current_operation = None
        expected = sorted(self._models)
        require_condition(sorted(names) == expected, f"found {names}; expected {expected}")

    def _list_names(self, prefix):
        return [name for name in self._models if name.startswith(prefix)]

    def _attach_export(self, name):
        return self._cluster.run_command(get_noun(name), "attach", name)

    def _delete_subject(self, name):
        self._run_operation(name, get_noun(name), "delete", name, "--yes")
        del self._models[name]

    def _run_operation(self, uncertain_name, noun, verb, *arguments):
        self._uncertain_name, self.current_operation = uncertain_name, f"{noun}_{verb}"
        with self._cluster.start_command(noun, verb, *arguments) as command:
            wait_until(
                lambda: self._power_loss.is_set() or not command.is_running(),
                f"{noun} {verb} ends",
                interval_s=0.005,
            )
            command.wait_for_output(timeout_s=0)
        self._uncertain_name = self.current_operation = None


def get_noun(name):
    """Returns the command group of a volume's or snapshot's name."""
    return "snapshot" if "@" in name else "volume"


def read_chunk(client, name, offset):
    try:
        return client.read_range(offset, READ_BYTES)
    except HarnessError as error:
        raise HarnessError(f"cannot read {name} at offset {offset}: {error}") from None


def write_until_resized(uri, model, writer_index, random, flush_probability, block_counts):
    """A request has force unit access, or a flush follows it, each with flush_probability."""
    with nbd.NbdClient(uri) as client:
        while client.size_bytes >= model.size_bytes:
            blocks = choose_blocks(random, client.size_bytes, writer_index, block_counts)
            is_trim = random.random() < TRIM_PROBABILITY
            flags = nbd.CMD_FLAG_FUA if random.random() < flush_probability else 0
            version = model.begin_mutation(blocks, is_trim)
            data = b"" if is_trim else b"".join(generate_block(block, version) for block in blocks)
            command = nbd.CMD_TRIM if is_trim else nbd.CMD_WRITE
            offset, length = blocks.start * BLOCK_BYTES, len(blocks) * BLOCK_BYTES
            client.execute_request(command, offset, length, data, flags)
            model.acknowledge_mutation(blocks, version)
            if flags:
                model.mark_durable(dict.fromkeys(blocks, version))
            if random.random() < flush_probability:
                versions = model.begin_flush()
                client.execute_request(nbd.CMD_FLUSH)
                model.mark_durable(versions)


def choose_blocks(random, size_bytes, writer_index, block_counts):
    stripe_count = size_bytes // BLOCK_BYTES // STRIPE_BLOCK_COUNT
    stripe = random.randrange(writer_index, stripe_count, WRITER_COUNT)
    block_count = random.choice(block_counts)
    first_block = stripe * STRIPE_BLOCK_COUNT + random.randint(0, STRIPE_BLOCK_COUNT - block_count)
    return range(first_block, first_block + block_count)
