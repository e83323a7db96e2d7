"""The promises that episodes check."""

import enum


class Promise(enum.Enum):
    LINEARIZABLE = "A read returns each block's latest acknowledged write, or a concurrent one."
    WHOLE_BLOCKS = "No block is torn, corrupt, or from another offset or volume."
    DURABLE = "A flushed or FUA write survives power loss and the loss of all but one member."
    STAGED_WRITES = "Each member keeps each acknowledged write through SIGKILL of every process."
    REPORTED_LOSS = "An export fails until a detach if, and only if, its client may lack a write."
    IDENTICAL = "Once writes stop, each member alone serves the same bytes, and `verify` agrees."
    NO_STALE_REPLICA = "A stale replica serves no read and counts toward no acknowledgement."
    ONE_REPLY = "Each request on an open connection gets one reply, within about the I/O timeout."
    NO_ERROR = "A fault that the volume tolerates fails no request and closes no connection."
    FENCED_WRITES = "A failed or abandoned write never replaces a write that was sent afterwards."
    SNAPSHOTS = "A snapshot is one cut and never changes. A clone or revert starts from it."
    IMAGES = "A clone keeps its data through moves and the deletion of its image. A seed never serves."
    GROUPS = "The snapshots of a group match one instant, and either all exist or none."
    SCHEDULES = "A schedule keeps its last runs and deletes only its own, across changes of leader."
    DIFFS = "`snapshot diff` lists every block that differs between two snapshots, and no unwritten one."
    BACKUPS = "A restore gives the snapshot that was backed up, whatever failed during either job."
    PLANNED_STOPS = "A node's planned stop or restart loses no write, also if a fault interrupts it."
    HANDOVER = "A controller's restart closes no connection and fails no request, also if it is cancelled."
    MIGRATION = "The second export of a migration serves through the move, and through a source's failure."
    REPAIR_OWNER = "A volume is repaired without its controller node, to which its export then returns."
    EVACUATION = "Once `node evacuate` returns, no old export serves, and each new one has every write."
    RELEASE = "A release fences the old export, and acknowledges no loss but that of unflushed writes."
    EXPORT_IDS = "An export keeps its id through every restart, and no id serves again after another."
    PAUSED_REBUILDS = "A rebuild that was paused for a more urgent one resumes, and misses no change."
    SUSPECT_CONTROLLER = "A controller that is cut off waits before it continues with one copy."
    MIXED_VERSIONS = "Every promise holds beside nodes of the previous release, in any upgrade order."
    OLD_RELEASES = "A cluster of any release opens with every acknowledged write, also after a crash."
    ENCRYPTION = "No file holds an encrypted volume's plaintext or key, and a key rotation loses nothing."
    MASTER_KEY = "A wrong master key gives errors and never wrong data. The right one ends them."
    QUOTAS = "No project passes its quota, and each accepted or refused request has exactly that effect."
    PROJECTS = "A token sees and changes nothing of another project."
    REVOCATION = "A revoked token never succeeds again, also after a crash or with old metadata."
    MIN_REPLICAS = "No write is acknowledged with fewer members than `--min-replicas`."
    LOCAL_DAMAGE = "Damage loses no block that has an intact copy, and no intact copy is erased."
    TWO_COPIES = "One bad copy of a superblock, manifest, log, frame header or marker loses nothing."
    FULL_DISKS = "Full disks fail only writes, with ENOSPC, and only until there is space."
    DISK_CHANGES = "A disk's failure, drain or removal loses nothing. The last copy is not removed."
    MEMORY_BUDGET = "Unsynced writes stay within the memory budget, by backpressure and not by loss."
    STALLED_CLIENTS = "A client that reads no replies blocks no other connection or volume."
    METADATA = "Old or lost metadata loses no volume, snapshot or write without consent."
    RECOVERY = "After the faults end, the volume becomes healthy by itself. No daemon crashes."


class Violation(Exception):
    def __init__(self, promise, message):
        super().__init__(f"{promise.name}: {message}")
        self.promise = promise


def require_condition(condition, promise, message):
    if not condition:
        raise Violation(promise, message)
