# Other users could read or block `witness_dir`

**Found by** a model that tested the managers and host files, and did not write the code.

**Symptom.** After the directory was deleted, `disk add` created it with the umask's mode, and another user read volume data
from the staging ring. Another user could also create the default path first, and the node then did not start.

**Cause.** Only the start checked the directory, and its files had no explicit mode. The default is a predictable name in `/dev/shm`.

**Fix.** Each use opens the directory, checks the owner and mode of the descriptor, and creates everything below it with modes 0700
and 0600. If the default path is taken, the node uses a random suffix. Later processes find that directory by its owner, and prefer
the one that has their disk. A configured `witness_dir` gets no suffix, and is still refused by name.

**Test.** `occupied_default_path_gives_a_private_root_that_later_processes_find` fails without the suffix.
`writes_survive_crashes_after_the_witness_directory_was_deleted` checks every mode.

**Cost.** None known.
