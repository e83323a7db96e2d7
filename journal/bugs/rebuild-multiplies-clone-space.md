# A rebuild gives each clone a private copy

**Found by** a model that tested resource use and did not write the code.

**Symptom.** After a rebuild, an image and its clones took 265 MiB in place of 86, and five of nine volumes stayed degraded.

**Cause.** Clones share files through hard links on one disk, and a rebuild copies one volume's blocks.

**Fix.** The clones of a snapshot have a [base](../golden-images.md). It is copied to the target disk once, and each clone's rebuild starts from it.

**Test.** `drained_clones_share_one_copy_of_their_base_on_the_new_node`. In release 0.5.0, such a drain grew the data from 18 to 92 MiB.
