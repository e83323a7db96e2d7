# A rebuild gives each clone a private copy

**Found by** a model that tested resource use and did not write the code.

**Symptom.** After a rebuild, an image and its clones took 265 MiB in place of 86, and five of nine volumes stayed degraded.

**Cause.** Clones share files through hard links on one disk, and a rebuild copies one volume's blocks.

**Open.** No fix was attempted. The target would have to clone its own copy of the snapshot first.

**Test.** `scripts/known_bugs/rebuild_multiplies_clone_space.py` is expected to fail. It shows the growth, from 18 to 92 MiB
with four clones, and fills no disk.
