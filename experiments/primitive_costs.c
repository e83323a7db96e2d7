// Measures the CPU time of each step of one 4 KiB write, for the roofline.
//
//   cc -O2 -march=native -o primitive_costs primitive_costs.c && ./primitive_costs /dev/shm
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <immintrin.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK_SIZE = 4096, BLOCK_COUNT = 262144, ITERATION_COUNT = 200000 };
static _Alignas(64) char buffer[64 * BLOCK_SIZE];

static double get_cpu_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// Prints the time of `statement` per block. Each iteration has a new random `offset`.
#define MEASURE(name, block_count, statement) do { \
    size_t length = (block_count) * BLOCK_SIZE; \
    double start = get_cpu_us(); \
    for (int index = 0; index < ITERATION_COUNT; index += (block_count)) { \
        size_t offset = random() % (BLOCK_COUNT - (block_count)) * BLOCK_SIZE; \
        statement; \
    } \
    printf("%s x%d: %.2f us\n", name, block_count, (get_cpu_us() - start) / ITERATION_COUNT); \
} while (0)

static void transfer_bytes(const int sockets[2], size_t length) {
    assert(write(sockets[0], buffer, length) == length);
    assert(recv(sockets[1], buffer, length, MSG_WAITALL) == length);
}

static void connect_tcp_pair(int sockets[2]) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1, buffer_size = 1 << 20;
    setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size);
    assert(!bind(listener, &address, length) && !listen(listener, 1));
    getsockname(listener, &address, &length);
    sockets[0] = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(sockets[0], IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    assert(!connect(sockets[0], &address, length));
    sockets[1] = accept(listener, NULL, NULL);
}

static void copy_non_temporal(char *destination, size_t length) {
    for (size_t index = 0; index < length; index += 16)
        _mm_stream_si128((__m128i *)(destination + index), *(__m128i *)(buffer + index));
    _mm_sfence();
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 2);
    int file = open(arguments[1], O_RDWR | O_TMPFILE, 0600), unix_pair[2], tcp_pair[2];
    for (int index = 0; index < BLOCK_COUNT; index += 64)
        assert(write(file, buffer, sizeof buffer) == sizeof buffer);
    char *mapping = mmap(NULL, (size_t)BLOCK_COUNT * BLOCK_SIZE, PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_POPULATE, file, 0);
    assert(mapping != MAP_FAILED && !socketpair(AF_UNIX, SOCK_STREAM, 0, unix_pair));
    connect_tcp_pair(tcp_pair);
    MEASURE("system call", 1, getppid());
    MEASURE("TCP 64 bytes", 1, transfer_bytes(tcp_pair, 64));
    for (int block_count = 1; block_count <= 32; block_count *= 32) {
        MEASURE("Unix socket", block_count, transfer_bytes(unix_pair, length));
        MEASURE("TCP", block_count, transfer_bytes(tcp_pair, length));
        MEASURE("pwrite", block_count, assert(pwrite(file, buffer, length, offset) == length));
        MEASURE("pread", block_count, assert(pread(file, buffer, length, offset) == length));
        MEASURE("mapped write", block_count, memcpy(mapping + offset, buffer, length));
        MEASURE("non-temporal write", block_count, copy_non_temporal(mapping + offset, length));
    }
}
