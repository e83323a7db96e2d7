// Sends the messages of 15 light volumes, and does nothing else: no cipher, checksum, store or flush.
// Prints the cores of the servers and the latency of a write. See journal/light-volumes.md.
//
//   cc -O2 -o light_volume_model light_volume_model.c -luring -lpthread
//   ./light_volume_model epoll|uring CONTROLLER_LOOP_COUNT WRITES_PER_MESSAGE
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { VOLUME_COUNT = 15, REPLICA_COUNT = 3, WRITE_BYTES = 4128, REPLY_BYTES = 16 };
enum { INTERVAL_US = 500, WARMUP_WRITE_COUNT = 1000, WRITE_COUNT = 5000 };
enum { BUFFER_BYTES = 1 << 16, BUFFER_COUNT = 64, MAX_LOOP_COUNT = REPLICA_COUNT + VOLUME_COUNT };
enum role { NBD_SERVER, CONTROLLER_LINK, REPLICA_LINK };

struct endpoint {
    int socket;
    enum role role;
    struct volume *volume;
    // Whole messages that have arrived, and the bytes of the next one.
    long message_count, partial_bytes;
};

struct volume {
    int client_socket;
    struct endpoint server, links[REPLICA_COUNT], replicas[REPLICA_COUNT];
    long dispatched_count, answered_count;
    double latencies_us[WRITE_COUNT];
};

struct loop {
    pthread_t thread;
    struct io_uring ring;
    struct endpoint *endpoints[VOLUME_COUNT * (1 + REPLICA_COUNT)];
    int endpoint_count;
};

static struct volume volumes[VOLUME_COUNT];
static struct loop loops[MAX_LOOP_COUNT];
static char payload[16 << 20];
static int uses_ring, writes_per_message;
static double started_at_us;

static double read_clock_us(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void send_bytes(struct loop *loop, int socket, size_t length) {
    if (!uses_ring) {
        assert(send(socket, payload, length, 0) == (ssize_t)length);
        return;
    }
    struct io_uring_sqe *entry = io_uring_get_sqe(&loop->ring);
    io_uring_prep_send(entry, socket, payload, length, MSG_WAITALL);
    io_uring_sqe_set_data(entry, NULL);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
}

static void handle_input(struct loop *loop, struct endpoint *endpoint, long byte_count) {
    struct volume *volume = endpoint->volume;
    long message_bytes = endpoint->role == CONTROLLER_LINK ? REPLY_BYTES : WRITE_BYTES;
    long new_count = (endpoint->partial_bytes + byte_count) / message_bytes;
    endpoint->partial_bytes = (endpoint->partial_bytes + byte_count) % message_bytes;
    endpoint->message_count += new_count;
    if (endpoint->role == REPLICA_LINK && new_count > 0) {
        send_bytes(loop, endpoint->socket, new_count * REPLY_BYTES);
    } else if (endpoint->role == NBD_SERVER) {
        long held_count = endpoint->message_count - volume->dispatched_count;
        if (held_count < writes_per_message) return;
        for (int index = 0; index < REPLICA_COUNT; index++)
            send_bytes(loop, volume->links[index].socket, held_count * WRITE_BYTES);
        volume->dispatched_count += held_count;
    } else if (endpoint->role == CONTROLLER_LINK) {
        long count = endpoint->message_count;
        for (int index = 0; index < REPLICA_COUNT; index++)
            if (volume->links[index].message_count < count) count = volume->links[index].message_count;
        if (count == volume->answered_count) return;
        send_bytes(loop, volume->server.socket, (count - volume->answered_count) * REPLY_BYTES);
        volume->answered_count = count;
    }
}

static void run_epoll_loop(struct loop *loop, char *buffer) {
    int epoll = epoll_create1(0);
    struct epoll_event events[64];
    for (int index = 0; index < loop->endpoint_count; index++) {
        struct epoll_event event = {EPOLLIN | EPOLLET, {.ptr = loop->endpoints[index]}};
        assert(!epoll_ctl(epoll, EPOLL_CTL_ADD, loop->endpoints[index]->socket, &event));
    }
    for (;;) {
        int event_count = epoll_wait(epoll, events, 64, -1);
        for (int index = 0; index < event_count; index++) {
            struct endpoint *endpoint = events[index].data.ptr;
            long length = recv(endpoint->socket, buffer, BUFFER_BYTES * BUFFER_COUNT, MSG_DONTWAIT);
            if (length > 0) handle_input(loop, endpoint, length);
        }
    }
}

static void start_receive(struct loop *loop, struct endpoint *endpoint) {
    struct io_uring_sqe *entry = io_uring_get_sqe(&loop->ring);
    io_uring_prep_recv_multishot(entry, endpoint->socket, NULL, 0, 0);
    io_uring_sqe_set_data(entry, endpoint);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
}

static void provide_buffer(struct io_uring_buf_ring *ring, char *buffers, int index) {
    io_uring_buf_ring_add(ring, buffers + index * BUFFER_BYTES, BUFFER_BYTES, index, BUFFER_COUNT - 1, 0);
    io_uring_buf_ring_advance(ring, 1);
}

// One system call submits all sends of an iteration, and waits for multishot receives.
static void run_ring_loop(struct loop *loop, char *buffers) {
    int flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    assert(!io_uring_queue_init(1024, &loop->ring, flags));
    struct io_uring_buf_ring *buffer_ring = memset(aligned_alloc(4096, 4096), 0, 4096);
    struct io_uring_buf_reg registration = {(unsigned long)buffer_ring, BUFFER_COUNT};
    assert(!io_uring_register_buf_ring(&loop->ring, &registration, 0));
    for (int index = 0; index < BUFFER_COUNT; index++) provide_buffer(buffer_ring, buffers, index);
    for (int index = 0; index < loop->endpoint_count; index++) start_receive(loop, loop->endpoints[index]);
    for (;;) {
        io_uring_submit_and_wait(&loop->ring, 1);
        struct io_uring_cqe *completion;
        unsigned head, count = 0;
        io_uring_for_each_cqe(&loop->ring, head, completion) {
            struct endpoint *endpoint = io_uring_cqe_get_data(completion);
            assert(endpoint && (completion->res > 0 || completion->res == -ENOBUFS));
            if (completion->res > 0) {
                handle_input(loop, endpoint, completion->res);
                provide_buffer(buffer_ring, buffers, completion->flags >> IORING_CQE_BUFFER_SHIFT);
            }
            if (!(completion->flags & IORING_CQE_F_MORE)) start_receive(loop, endpoint);
            count++;
        }
        io_uring_cq_advance(&loop->ring, count);
    }
}

static void *run_loop(void *loop) {
    (uses_ring ? run_ring_loop : run_epoll_loop)(loop, malloc(BUFFER_BYTES * BUFFER_COUNT));
    return NULL;
}

// The latency counts from the scheduled send. The last writes only release the held ones.
static void *run_client(void *argument) {
    struct volume *volume = argument;
    double first_at_us = started_at_us + random() % (INTERVAL_US * 4);
    prctl(PR_SET_TIMERSLACK, 1);
    for (long sent_count = 0, received_bytes = 0; received_bytes < WRITE_COUNT * REPLY_BYTES;) {
        double delay_us = first_at_us + sent_count * INTERVAL_US - read_clock_us(CLOCK_MONOTONIC);
        struct pollfd descriptor = {volume->client_socket, POLLIN};
        char replies[4096];
        if (delay_us <= 0) {
            assert(send(volume->client_socket, payload, WRITE_BYTES, 0) == WRITE_BYTES);
            sent_count++;
        } else if (ppoll(&descriptor, 1, &(struct timespec){0, delay_us * 1e3}, NULL) > 0) {
            long index = received_bytes / REPLY_BYTES;
            received_bytes += recv(volume->client_socket, replies, sizeof replies, 0);
            for (; index < received_bytes / REPLY_BYTES && index < WRITE_COUNT; index++)
                volume->latencies_us[index] = read_clock_us(CLOCK_MONOTONIC) - first_at_us - index * INTERVAL_US;
        }
    }
    return NULL;
}

static void connect_tcp_pair(int sockets[2]) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
    sockets[0] = socket(AF_INET, SOCK_STREAM, 0);
    for (int index = 0; index < 2; index++) {
        int socket = index ? listener : sockets[0];
        setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
        setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    }
    assert(!bind(listener, &address, length) && !listen(listener, 1));
    getsockname(listener, &address, &length);
    assert(!connect(sockets[0], &address, length));
    sockets[1] = accept(listener, NULL, NULL);
    close(listener);
}

static void add_endpoint(struct loop *loop, struct endpoint *endpoint, struct endpoint value) {
    *endpoint = value;
    loop->endpoints[loop->endpoint_count++] = endpoint;
}

static double sum_cpu_us(int loop_count) {
    double total_us = 0;
    for (int index = 0; index < loop_count; index++) {
        clockid_t clock;
        pthread_getcpuclockid(loops[index].thread, &clock);
        total_us += read_clock_us(clock);
    }
    return total_us;
}

static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 4);
    uses_ring = !strcmp(arguments[1], "uring");
    int controller_loop_count = atoi(arguments[2]), loop_count = REPLICA_COUNT + controller_loop_count;
    writes_per_message = atoi(arguments[3]);
    assert(controller_loop_count > 0 && loop_count <= MAX_LOOP_COUNT);
    for (int index = 0; index < VOLUME_COUNT; index++) {
        struct volume *volume = &volumes[index];
        struct loop *controller = &loops[REPLICA_COUNT + index % controller_loop_count];
        int sockets[2];
        assert(!socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
        volume->client_socket = sockets[0];
        add_endpoint(controller, &volume->server, (struct endpoint){sockets[1], NBD_SERVER, volume});
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            connect_tcp_pair(sockets);
            add_endpoint(controller, &volume->links[replica], (struct endpoint){sockets[0], CONTROLLER_LINK, volume});
            add_endpoint(&loops[replica], &volume->replicas[replica], (struct endpoint){sockets[1], REPLICA_LINK, volume});
        }
    }
    for (int index = 0; index < loop_count; index++) pthread_create(&loops[index].thread, NULL, run_loop, &loops[index]);
    pthread_t clients[VOLUME_COUNT];
    started_at_us = read_clock_us(CLOCK_MONOTONIC) + 20e3;
    for (int index = 0; index < VOLUME_COUNT; index++) pthread_create(&clients[index], NULL, run_client, &volumes[index]);
    usleep(WARMUP_WRITE_COUNT * INTERVAL_US);
    double initial_cpu_us = sum_cpu_us(loop_count), measured_from_us = read_clock_us(CLOCK_MONOTONIC);
    for (int index = 0; index < VOLUME_COUNT; index++) pthread_join(clients[index], NULL);
    double cores = (sum_cpu_us(loop_count) - initial_cpu_us) / (read_clock_us(CLOCK_MONOTONIC) - measured_from_us);
    double p50_us = 0, p99_us = 0;
    for (int index = 0; index < VOLUME_COUNT; index++) {
        double *sorted = volumes[index].latencies_us + WARMUP_WRITE_COUNT;
        int count = WRITE_COUNT - WARMUP_WRITE_COUNT;
        qsort(sorted, count, sizeof *sorted, compare_doubles);
        if (sorted[count / 2] > p50_us) p50_us = sorted[count / 2];
        if (sorted[count * 99 / 100] > p99_us) p99_us = sorted[count * 99 / 100];
    }
    printf("%s %s %s w%.2f/%.2f c%.2f\n", arguments[1], arguments[2], arguments[3], p50_us / 1e3, p99_us / 1e3, cores);
}
