# A clean shutdown stopped the services before a volume's unmount

**Found by** a model that tested the clients and the package, and did not write the code.

**Symptom.** Under systemd 252, with ext4 mounted through `nbd-client` as in the manual, the services stopped first. The unmount
hung, and a file that was closed without `fsync` was lost (2 of 2 runs). The manual's `After=` line on the mount did not help (1 run).

**Cause.** Without `_netdev`, systemd takes the mount for a local one, and unmounts it after every service.

**Fix.** The controller's unit is ordered before `remote-fs-pre.target`, and the manual's mount has `_netdev`.

**Tests.** The finder's case in an emulated guest, with `_netdev` and no other ordering, kept the file (1 run). The lasting test,
`packaged_controller_stops_after_network_mounts`, only checks the unit's text. It failed without the fix.

**Cost.** None known. An existing mount needs the option.
