// Prints the nanoseconds in which `rep movsb`, the kernel's copy on x86, moves 4 KiB of a cached buffer, for several
// offsets of the source and the destination from a page boundary. See journal/cpu-time.md.
//
//     cc -O2 -o /tmp/copy_alignment experiments/copy_alignment.c && /tmp/copy_alignment

#include <stdio.h>
#include <time.h>

enum { BLOCK_BYTES = 4096, COPY_BYTES = 32768, COPY_COUNT = 5000 };

static _Alignas(BLOCK_BYTES) char buffers[2][COPY_BYTES + BLOCK_BYTES];

static double read_nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e9 + now.tv_nsec;
}

static void copy_bytes(char *destination, const char *source, size_t length) {
    __asm__ volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(length) : : "memory");
}

int main(void) {
    static const int offsets[][2] = {{0, 0},    {0, 512},  {0, 528},  {0, 544}, {0, 523},
                                     {16, 512}, {32, 512}, {11, 512}, {11, 523}};
    for (size_t index = 0; index < sizeof offsets / sizeof *offsets; index++) {
        const int source = offsets[index][0], destination = offsets[index][1];
        buffers[0][source] = 1;
        const double started_at = read_nanoseconds();
        for (int count = 0; count < COPY_COUNT; count++) {
            copy_bytes(buffers[1] + destination, buffers[0] + source, COPY_BYTES);
        }
        const double block_count = (double)COPY_COUNT * COPY_BYTES / BLOCK_BYTES;
        printf("%d>%d:%.0f ", source, destination, (read_nanoseconds() - started_at) / block_count);
    }
    puts("");
}
