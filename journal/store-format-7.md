# Store format 7, and the refusal of a downgrade

## The problem

The [retention of repaired versions](bugs/index-read-error-becomes-loss.md#the-repaired-blocks-themselves) added a log operation and a list in the manifest, and kept format 6 because both are rare. By the source of 0.5.0, that release
would take the operation for damage, and may then discard the store. It would ignore the list, and so lose the retained versions without a report. A downgrade is unsupported, but a package manager can do one by accident, and it must lose nothing.

## Options

| Option | Result |
|---|---|
| Keep format 6 | The two failures above. |
| Raise only the store format | 0.5.0 refuses each store. But it opens the disk's journal first, takes frames and markers of an unknown version for torn ones, and writes new markers with another id. After a power loss, the journal has the only copy of the last flushed writes, so one start of 0.5.0 makes every store stale. The test below shows that with the old identity version: all stores lose flushed records, and reads fail. |
| Write version 7 only in the structures that have changed | Each later change must then be judged again, and 0.5.0 would serve a store until it meets one. |
| **Raise the store format, and the version of the disk's identity** | Chosen. Every release reads the identity before any other file of the disk, and exits on a later version. |

The identity is upgraded in place, one copy after the other, because a full disk has to open and a new file needs a block. It has 52 bytes, so the write is atomic. A compile-time assertion ties its version to the store format.

The upgrades to formats 4, 5 and 6 did not raise it. That no longer matters once 0.6.0 has opened a disk, since every earlier release refuses version 2.

## Tests

`previous_release_refuses_an_upgraded_disk_and_keeps_its_journal` starts 0.5.0 on three upgraded disks after a reboot, and then reads a block that was flushed last. `the_fixture_of_each_version_opens_with_its_contents` has a store of
each format, and the `upgrade::` tests open what each of the five releases has written, after a clean stop, a crash and a reboot.
