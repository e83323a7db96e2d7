// A preloaded library for the negative tests. It skips each sync of a path that matches the glob
// in OMITTED_SYNCS, and reports success.

#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_unless_omitted(long system_call, int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const char *glob = getenv("OMITTED_SYNCS");
    if (glob && readlink(link, path, sizeof path - 1) > 0 && fnmatch(glob, path, 0) == 0)
        return 0;
    return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_unless_omitted(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_unless_omitted(SYS_fdatasync, descriptor); }
