// An LD_PRELOAD library that sets CLOCK_MONOTONIC back by 1 ms for each byte in $CLOCK_OFFSET_FILE.

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long read_offset_ms(clockid_t clock_id) {
    struct stat offset_file = {0};
    if (clock_id == CLOCK_MONOTONIC && stat(getenv("CLOCK_OFFSET_FILE"), &offset_file) != 0) {
        abort();
    }
    return offset_file.st_size;
}

int clock_gettime(clockid_t clock_id, struct timespec *output) {
    long offset_ms;
    // The process can be paused between the two system calls.
    do {
        offset_ms = read_offset_ms(clock_id);
        if (syscall(SYS_clock_gettime, clock_id, output) != 0) {
            return -1;
        }
    } while (offset_ms != read_offset_ms(clock_id));
    output->tv_sec -= offset_ms / 1000;
    output->tv_nsec -= offset_ms % 1000 * 1000000;
    if (output->tv_nsec < 0) {
        output->tv_sec -= 1;
        output->tv_nsec += 1000000000;
    }
    return 0;
}
