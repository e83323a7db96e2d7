# A clone that met a full disk blocked its source

## Symptom

Two models that did not write the code, one testing the core and one the operator's commands, filled the disks just as a clone
started. The clone hung, even after its deletion. So did `snapshot delete`, and every read failed after a controller restart.

## Cause

The clone repeated its disk requests without a bound. It held back the source's maintenance, its later intents and the reset of
each takeover.

## Fix

A blocked clone counts as a blocked change, so a new link abandons it as a crash would, and the controller starts that epoch after
3 s. It then commits the intent as failed, as it does at once if a member is already known to have no space. The membership
records the cause, so that the manager does not mark the snapshot as lost.

An error reply from the store would avoid the new epoch, but a clone's checkpoint cannot be cancelled midway.

## Test

`clone_that_meets_full_disks_fails_and_blocks_nothing` in the simulator's scenarios. Without the fix, the intent stayed pending.

## Cost

The clone fails instead of waiting. What it has created stays as orphans, until `node delete-orphans`: with old metadata, those
stores could be a clone that has since been written.
