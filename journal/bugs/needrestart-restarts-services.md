# needrestart could restart every role at once

**Found by** a model that read the package and did not write it. It was not shown on a running system.

**Cause.** The package restarts nothing, but needrestart restarts each service whose binary or libraries were replaced. That closes every
connection, which fails an `nbd-client` device, and can hit all copies of a volume together.

**Fix.** The package installs an `override_rc` entry for its units. The key was checked against needrestart 3.6.

**Test.** `needrestart_selects_no_packaged_service` evaluates the file as needrestart does. It failed without the file.

**Cost.** A daemon keeps an old C library until the operator restarts it.
