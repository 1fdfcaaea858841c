/* The Twinblock client library. See docs/guide/library.md.
 *
 * Offsets and sizes are multiples of 512 bytes. Each 4 KiB block of a request is atomic and linearizable. A
 * write that succeeds is durable on every replica. A write that fails may still take effect, but never over a
 * write that was submitted after the failure was reported.
 *
 * Zero-initialized option structures select the defaults. If a structure begins with struct_size, zero it and
 * set that member to its sizeof: later releases append members. The other structures never change. */
#ifndef TWINBLOCK_TWINBLOCK_H
#define TWINBLOCK_TWINBLOCK_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/uio.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TWINBLOCK_API __attribute__((visibility("default")))

/* Rises with each release that extends this header. Release 1.0.0 does not define it. */
#define TWINBLOCK_API_LEVEL 3

#define TWINBLOCK_SECTOR_SIZE 512
#define TWINBLOCK_BLOCK_SIZE 4096
#define TWINBLOCK_MAX_TRANSFER_SIZE (32 << 20) /* Of one read or write. */
#define TWINBLOCK_MAX_PENDING_REQUESTS 4096    /* Per volume, and per queue. */
#define TWINBLOCK_MAX_BUFFER_COUNT 1024        /* Of one vectored request. */
#define TWINBLOCK_MAX_NAME_LENGTH 64

typedef enum twinblock_status {
  TWINBLOCK_OK = 0,
  TWINBLOCK_INVALID_ARGUMENT = 1,
  TWINBLOCK_OUT_OF_RANGE = 2,
  TWINBLOCK_NOT_FOUND = 3,
  TWINBLOCK_PERMISSION_DENIED = 4,
  TWINBLOCK_BUSY = 5, /* A conflicting attachment exists, or too many requests are pending. */
  TWINBLOCK_NO_SPACE = 6,
  TWINBLOCK_TIMEOUT = 7,
  TWINBLOCK_UNAVAILABLE = 8,
  TWINBLOCK_IO_ERROR = 9,
  /* No replica has an intact copy of a block, until it is overwritten. Or the replicas have lost writes that
   * this attachment has seen, until a salvage or a new attach. */
  TWINBLOCK_DATA_LOSS = 10,
  TWINBLOCK_UNSUPPORTED_VERSION = 11,
  /* Permanent: detach, and attach again. The write may have taken effect, but cannot do so from now on. */
  TWINBLOCK_FENCED = 12,
  TWINBLOCK_READ_ONLY = 13,
  TWINBLOCK_MISCOMPARE = 14, /* Nothing was written. */
  TWINBLOCK_RESERVATION_CONFLICT = 15,
  TWINBLOCK_ALREADY_EXISTS = 16 /* Only from twinblock_create_volume. */
} twinblock_status;

/* Returns a static string. */
TWINBLOCK_API const char* twinblock_get_status_name(twinblock_status status);
/* Describes the last failed call of this thread or, inside a callback, the failure that it reports. Valid
 * until the thread's next call to this library. */
TWINBLOCK_API const char* twinblock_get_last_error(void);

/* The release of the loaded library, as a static string "MAJOR.MINOR.PATCH". */
TWINBLOCK_API const char* twinblock_get_version(void);
/* The TWINBLOCK_API_LEVEL of the loaded library. */
TWINBLOCK_API uint32_t twinblock_get_api_level(void);

typedef enum twinblock_log_level {
  TWINBLOCK_LOG_DEBUG = 0,
  TWINBLOCK_LOG_INFO = 1,
  TWINBLOCK_LOG_WARNING = 2,
  TWINBLOCK_LOG_ERROR = 3
} twinblock_log_level;

/* Runs on the thread that logs, one call at a time. It must not block, fork or call this library. `message`
 * has no timestamp and no newline, and is valid during the call. */
typedef void (*twinblock_log_callback)(twinblock_log_level level, const char* message, void* user_data);

/* Sends the messages of all nodes to `callback`, or to standard error if it is NULL. The previous callback
 * does not run after the return. A program that sets spdlog's default logger gets the messages there instead.
 */
TWINBLOCK_API twinblock_status twinblock_set_log_callback(twinblock_log_callback callback, void* user_data);

/* ---- Nodes. A node has one event loop, and one connection per target shard for all of its volumes. */

typedef struct twinblock_node twinblock_node;

typedef enum twinblock_threading {
  /* A thread of the library runs the event loop and the callbacks. Any thread may call any function. */
  TWINBLOCK_THREADING_LIBRARY = 0,
  /* The thread that opens the node runs the event loop, inside twinblock_poll and the blocking functions, and
   * only that thread may use the node. This has the lowest latency. The thread must run the loop at least
   * once a second: a shared attachment is fenced after its volume's fence timeout, by default 8 s, without
   * it. */
  TWINBLOCK_THREADING_CALLER = 1
} twinblock_threading;

typedef struct twinblock_node_options {
  /* A local cluster directory or a client configuration file. NULL selects the environment variable
   * TWINBLOCK_CLUSTER, and then /etc/twinblock/client.toml. */
  const char* cluster_path;
  const char* node_name; /* NULL selects the name in the credential, or else the host name. */
  twinblock_threading threading;
} twinblock_node_options;

/* `options` may be NULL. Does not wait for the cluster. The process may exit with open nodes.
 *
 * After fork, every call of the child on an inherited node or volume fails with TWINBLOCK_INVALID_ARGUMENT
 * and frees nothing; such a volume reports size 0 and is fenced. The child may open nodes of its own. A child
 * that is forked inside a callback must not return from it. */
TWINBLOCK_API twinblock_status twinblock_open_node(const twinblock_node_options* options,
                                                   twinblock_node** node);
/* Detaches the remaining volumes and frees the node, also if a detach fails. No other call on the node or its
 * volumes may be in progress. Pending callbacks run first, and their submits fail with TWINBLOCK_FENCED.
 * While one of its queues is open, it fails with TWINBLOCK_BUSY and changes nothing. */
TWINBLOCK_API twinblock_status twinblock_close_node(twinblock_node* node);
/* For TWINBLOCK_THREADING_CALLER: runs the event loop until a callback has run or `timeout_us` have passed. 0
 * does not wait, and a negative value waits indefinitely. `callback_count` may be NULL. */
TWINBLOCK_API twinblock_status twinblock_poll(twinblock_node* node, int64_t timeout_us,
                                              size_t* callback_count);
/* For TWINBLOCK_THREADING_CALLER: a descriptor for poll, epoll or io_uring that is readable whenever the
 * event loop has work, timers included. Call twinblock_poll with a timeout of 0 then. Do not read or close
 * it; it is valid until twinblock_close_node. */
TWINBLOCK_API twinblock_status twinblock_get_poll_descriptor(twinblock_node* node, int* file_descriptor);

/* Of all volumes of a node, since it was opened. Writes include write-zeroes and compare-and-write. A
 * miscompare is no error, and a request that is refused before it starts is not counted. */
typedef struct twinblock_statistics {
  size_t struct_size; /* The call lowers it to the size that the library supports, and zeroes the rest. */
  uint64_t read_count;
  uint64_t read_bytes;
  uint64_t read_error_count;
  uint64_t read_latency_sum_ns;
  uint64_t read_latency_p99_ns;
  uint64_t write_count;
  uint64_t write_bytes;
  uint64_t write_error_count;
  uint64_t write_latency_sum_ns;
  uint64_t write_latency_p99_ns;
  /* Current values. */
  uint64_t attachment_count;
  uint64_t fenced_attachment_count;
  uint64_t pending_request_count; /* Asynchronous IO. */
} twinblock_statistics;

/* A blocking function, although it sends no message. */
TWINBLOCK_API twinblock_status twinblock_get_statistics(twinblock_node* node,
                                                        twinblock_statistics* statistics);

typedef struct twinblock_slow_request {
  size_t struct_size;
  const char* volume_name;
  const char* operation; /* "read" or "write" */
  uint64_t offset_bytes;
  uint64_t size_bytes;
  uint64_t age_ms;
  uint64_t latency_us; /* The sum of the next five, which monitoring.md explains. */
  uint64_t throttle_us;
  uint64_t network_us;
  uint64_t queue_us;
  uint64_t store_us;
  uint64_t other_us;
  const char* target_name; /* Of the replica for which it waited longest. These three may be empty. */
  const char* drive_uuid;
  const char* message;
} twinblock_slow_request;

/* Runs on the calling thread. `request` and its strings are valid during the call. */
typedef void (*twinblock_slow_request_visitor)(const twinblock_slow_request* request, void* user_data);

/* Visits up to 32 requests of the node that took at least 1 ms in the last five minutes, the slowest first. A
 * blocking function, although it sends no message. API level 3. */
TWINBLOCK_API twinblock_status twinblock_list_slow_requests(twinblock_node* node,
                                                            twinblock_slow_request_visitor visitor,
                                                            void* user_data);

/* ---- Volumes */

typedef struct twinblock_volume twinblock_volume;

typedef enum twinblock_mode {
  TWINBLOCK_MODE_EXCLUSIVE = 0, /* The only writer. */
  TWINBLOCK_MODE_SHARED = 1,
  TWINBLOCK_MODE_READ_ONLY = 2
} twinblock_mode;

/* As io_timeout_ms: IO waits until the volume is available, fenced or detached. Since API level 3; an earlier
 * library takes it for 49 days. */
#define TWINBLOCK_NO_TIMEOUT UINT32_MAX

typedef struct twinblock_attach_options {
  twinblock_mode mode;
  bool preempt;               /* Fences conflicting attachments, even those of a live node. */
  uint32_t io_timeout_ms;     /* 0 selects 10 s. */
  uint32_t attach_timeout_ms; /* 0 selects 30 s. Also limits detach, close and reservation calls. */
} twinblock_attach_options;

/* `options` may be NULL. */
TWINBLOCK_API twinblock_status twinblock_attach(twinblock_node* node, const char* volume_name,
                                                const twinblock_attach_options* options,
                                                twinblock_volume** volume);
/* Waits for the callbacks of pending requests, and frees the volume, also on failure. On success, no write of
 * this attachment can take effect any more. Only its own callbacks may use the volume during this call. */
TWINBLOCK_API twinblock_status twinblock_detach(twinblock_volume* volume);
/* Follows a resize. */
TWINBLOCK_API uint64_t twinblock_get_size_bytes(const twinblock_volume* volume);
TWINBLOCK_API bool twinblock_is_fenced(const twinblock_volume* volume);
/* Unique in the cluster, and never 0. */
TWINBLOCK_API uint64_t twinblock_get_attachment_id(const twinblock_volume* volume);

/* Runs on the thread of the event loop. It may submit requests, but must not block, and blocking functions of
 * the same node fail inside it. */
typedef void (*twinblock_callback)(twinblock_status status, void* user_data);

typedef enum twinblock_event_type {
  TWINBLOCK_EVENT_FENCED = 1, /* At most once, when twinblock_is_fenced becomes true. */
  TWINBLOCK_EVENT_RESIZED = 2
} twinblock_event_type;

typedef struct twinblock_event {
  size_t struct_size;
  twinblock_volume* volume;
  uint64_t size_bytes;       /* The current size of the volume. */
  twinblock_event_type type; /* Ignore unknown values. */
  uint32_t reserved;
} twinblock_event;

/* The rules of twinblock_callback apply to these two. `event` is valid during the call. */
typedef void (*twinblock_event_callback)(const twinblock_event* event, void* user_data);
/* `volume` is NULL after a failure. */
typedef void (*twinblock_attach_callback)(twinblock_status status, twinblock_volume* volume, void* user_data);

#define TWINBLOCK_ATTACH_PREEMPT 1U /* See twinblock_attach_options.preempt. */

typedef struct twinblock_attach_request {
  size_t struct_size;
  const char* volume_name;
  twinblock_mode mode;
  uint32_t flags;         /* TWINBLOCK_ATTACH_* */
  uint32_t io_timeout_ms; /* Both as in twinblock_attach_options. */
  uint32_t attach_timeout_ms;
  /* If not 0, the request changes nothing unless the volume still has this attachment. It fails with
   * TWINBLOCK_BUSY if the volume has a conflicting one instead, and otherwise with TWINBLOCK_NOT_FOUND. */
  uint64_t expected_attachment_id;
  /* May be NULL. It can run before twinblock_attach_volume has returned, but not before the callback of
   * twinblock_submit_attach, and not for a change during the detach. */
  twinblock_event_callback event_callback;
  void* event_user_data;
} twinblock_attach_request;

/* twinblock_attach with events and a condition. */
TWINBLOCK_API twinblock_status twinblock_attach_volume(twinblock_node* node,
                                                       const twinblock_attach_request* request,
                                                       twinblock_volume** volume);
/* These two do not block, so callbacks may call them. After TWINBLOCK_OK, `callback` runs exactly once, never
 * inside the call, and at the latest in twinblock_close_node. This one copies `request` and its name. A node
 * takes TWINBLOCK_MAX_PENDING_REQUESTS at a time. */
TWINBLOCK_API twinblock_status twinblock_submit_attach(twinblock_node* node,
                                                       const twinblock_attach_request* request,
                                                       twinblock_attach_callback callback, void* user_data);
/* As twinblock_detach. `callback` is the last callback of the volume, which is freed when it returns. No
 * other thread may be inside a call on the volume. */
TWINBLOCK_API twinblock_status twinblock_submit_detach(twinblock_volume* volume, twinblock_callback callback,
                                                       void* user_data);

/* ---- Asynchronous IO */

typedef enum twinblock_operation {
  TWINBLOCK_OPERATION_READ = 1,
  TWINBLOCK_OPERATION_WRITE = 2,
  /* Discard and write-zeroes, of any size: the range reads as zeros and its whole blocks are deallocated. */
  TWINBLOCK_OPERATION_WRITE_ZEROES = 3,
  /* Within one block: atomically writes `data` if the range equals `expected`. */
  TWINBLOCK_OPERATION_COMPARE_AND_WRITE = 4,
  /* Completed writes are already durable, so this only asks the targets whether the attachment is fenced. */
  TWINBLOCK_OPERATION_FLUSH = 5,
  /* Since API level 3, and only for twinblock_submit_io. See twinblock_fetch_and_add. */
  TWINBLOCK_OPERATION_FETCH_AND_ADD = 6
} twinblock_operation;

typedef struct twinblock_request {
  twinblock_operation operation;
  uint64_t offset_bytes;
  uint64_t size_bytes;
  void* output;         /* READ */
  const void* data;     /* WRITE and COMPARE_AND_WRITE */
  const void* expected; /* COMPARE_AND_WRITE */
  twinblock_callback callback;
  void* user_data;
} twinblock_request;

/* Copies `request`. Its buffers must stay valid until the callback. If `data` changes in the meantime, it is
 * unspecified which bytes are written, but all replicas get the same ones. After TWINBLOCK_OK the callback
 * runs exactly once, and never inside this call; after an error it does not run. Requests complete in any
 * order. */
TWINBLOCK_API twinblock_status twinblock_submit(twinblock_volume* volume, const twinblock_request* request);

/* Since API level 3. A fault may add the addend more than once, so that the counter skips values. In
 * exchange, concurrent additions on a shared volume take one write together. */
#define TWINBLOCK_IO_ALLOW_GAPS 1U

/* Like twinblock_request, with several buffers and the result of a miscompare. */
typedef struct twinblock_io_request {
  size_t struct_size;
  twinblock_operation operation;
  uint32_t flags; /* FETCH_AND_ADD: TWINBLOCK_IO_ALLOW_GAPS */
  uint64_t offset_bytes;
  uint64_t size_bytes; /* Ignored by FETCH_AND_ADD, like `buffers`. */
  /* The output of READ, or the data of WRITE and COMPARE_AND_WRITE. Each may have any length, and the lengths
   * add up to size_bytes. */
  const struct iovec* buffers;
  size_t buffer_count;
  const void* expected; /* COMPARE_AND_WRITE */
  void* current;        /* COMPARE_AND_WRITE: see twinblock_compare_and_exchange. May be NULL. */
  twinblock_callback callback;
  void* user_data;
  /* Since API level 3, for FETCH_AND_ADD. */
  uint64_t addend;
  uint64_t* previous_value;
} twinblock_io_request;

/* As twinblock_submit. It also copies the array `buffers`. */
TWINBLOCK_API twinblock_status twinblock_submit_io(twinblock_volume* volume,
                                                   const twinblock_io_request* request);

/* ---- Queues, since API level 3. A queue runs IO of a node's volumes on the thread that opened it, with an
 * event loop and target connections of its own. Blocks are linearizable across the node and all its queues.
 */

typedef struct twinblock_queue twinblock_queue;

/* For a node with TWINBLOCK_THREADING_LIBRARY. Only the calling thread may use the queue. Poll it while it
 * has pending requests, which can delay overlapping writes of other threads. An idle queue needs no polling.
 */
TWINBLOCK_API twinblock_status twinblock_open_queue(twinblock_node* node, twinblock_queue** queue);
/* Runs the callbacks of the pending requests, whose submits fail with TWINBLOCK_FENCED, and frees the queue.
 */
TWINBLOCK_API twinblock_status twinblock_close_queue(twinblock_queue* queue);
/* As twinblock_submit_io, but the callback runs inside twinblock_poll_queue or twinblock_close_queue. It must
 * not call these two. Do not call this once a detach of `volume` has begun. A detach does not wait for the
 * requests of queues: those that it interrupts fail like the requests of a fenced attachment. */
TWINBLOCK_API twinblock_status twinblock_submit_queue_io(twinblock_queue* queue, twinblock_volume* volume,
                                                         const twinblock_io_request* request);
/* As twinblock_poll. */
TWINBLOCK_API twinblock_status twinblock_poll_queue(twinblock_queue* queue, int64_t timeout_us,
                                                    size_t* callback_count);
/* As twinblock_get_poll_descriptor. It is valid until twinblock_close_queue. */
TWINBLOCK_API twinblock_status twinblock_get_queue_descriptor(twinblock_queue* queue, int* file_descriptor);

/* ---- Blocking IO */

TWINBLOCK_API twinblock_status twinblock_read(twinblock_volume* volume, uint64_t offset_bytes, void* output,
                                              size_t size_bytes);
TWINBLOCK_API twinblock_status twinblock_write(twinblock_volume* volume, uint64_t offset_bytes,
                                               const void* data, size_t size_bytes);
TWINBLOCK_API twinblock_status twinblock_write_zeroes(twinblock_volume* volume, uint64_t offset_bytes,
                                                      uint64_t size_bytes);
/* The same as twinblock_write_zeroes. */
TWINBLOCK_API twinblock_status twinblock_discard(twinblock_volume* volume, uint64_t offset_bytes,
                                                 uint64_t size_bytes);
TWINBLOCK_API twinblock_status twinblock_compare_and_write(twinblock_volume* volume, uint64_t offset_bytes,
                                                           const void* expected, const void* data,
                                                           size_t size_bytes);
/* As twinblock_compare_and_write. With TWINBLOCK_MISCOMPARE, and only then, it stores the bytes that it
 * compared in `current`, which may be the same buffer as `expected`. */
TWINBLOCK_API twinblock_status twinblock_compare_and_exchange(twinblock_volume* volume, uint64_t offset_bytes,
                                                              const void* expected, const void* data,
                                                              size_t size_bytes, void* current);
/* Since API level 3. Atomically adds `addend`, modulo 2^64, to the little-endian counter of 8 bytes at
 * `offset_bytes`, which is a multiple of 8. Only a success stores `previous_value`. After a failure the
 * addition may have taken effect, like any write. `flags` is 0 or TWINBLOCK_IO_ALLOW_GAPS. */
TWINBLOCK_API twinblock_status twinblock_fetch_and_add(twinblock_volume* volume, uint64_t offset_bytes,
                                                       uint64_t addend, uint32_t flags,
                                                       uint64_t* previous_value);
/* Each buffer may have any length. The sum is a multiple of 512 bytes. */
TWINBLOCK_API twinblock_status twinblock_read_vectored(twinblock_volume* volume, uint64_t offset_bytes,
                                                       const struct iovec* buffers, size_t buffer_count);
TWINBLOCK_API twinblock_status twinblock_write_vectored(twinblock_volume* volume, uint64_t offset_bytes,
                                                        const struct iovec* buffers, size_t buffer_count);
TWINBLOCK_API twinblock_status twinblock_flush(twinblock_volume* volume);

/* ---- Control. These calls block for at most `timeout_ms`, where 0 selects 30 s. A change that fails with
 * TWINBLOCK_TIMEOUT or TWINBLOCK_UNAVAILABLE may still take effect. */

typedef struct twinblock_attachment_info {
  size_t struct_size;
  uint64_t attachment_id;
  const char* volume_name;
  const char* node_name;
  twinblock_mode mode;
  uint32_t reserved;
} twinblock_attachment_info;

/* Runs on the calling thread, for each attachment in the order of their ids, once the whole list has arrived.
 * It may call blocking functions. `info` and its strings are valid during the call. */
typedef void (*twinblock_attachment_visitor)(const twinblock_attachment_info* info, void* user_data);

/* Both cover only the volumes that `node` is allowed to attach. */
TWINBLOCK_API twinblock_status twinblock_list_volume_attachments(twinblock_node* node,
                                                                 const char* volume_name, uint32_t timeout_ms,
                                                                 twinblock_attachment_visitor visitor,
                                                                 void* user_data);
TWINBLOCK_API twinblock_status twinblock_list_node_attachments(twinblock_node* node, const char* node_name,
                                                               uint32_t timeout_ms,
                                                               twinblock_attachment_visitor visitor,
                                                               void* user_data);

typedef struct twinblock_volume_definition {
  size_t struct_size;
  const char* volume_name;
  uint64_t size_bytes;
  uint32_t copy_count; /* 0 selects 2. */
  uint32_t flags;      /* None is defined. */
  const char* const* allowed_nodes;
  size_t allowed_node_count; /* 0 allows all nodes. */
  /* Since API level 3. The logical block size of the volume's kernel devices: 512, or 4096, which 0 selects.
   * This library accepts multiples of 512 bytes with either. */
  uint64_t sector_size_bytes;
} twinblock_volume_definition;

/* These three need a node with the credential of an administrator. */
TWINBLOCK_API twinblock_status twinblock_create_volume(twinblock_node* node,
                                                       const twinblock_volume_definition* definition,
                                                       uint32_t timeout_ms);
/* Refuses to shrink the volume. */
TWINBLOCK_API twinblock_status twinblock_resize_volume(twinblock_node* node, const char* volume_name,
                                                       uint64_t size_bytes, uint32_t timeout_ms);
/* Ends the attachments of `node_name` to the volume. On success, none of their writes can take effect any
 * more. */
TWINBLOCK_API twinblock_status twinblock_fence_node(twinblock_node* node, const char* volume_name,
                                                    const char* node_name, uint32_t timeout_ms);

/* ---- Reservations, with the semantics of NVMe. A registration belongs to the node name. All calls block. */

typedef enum twinblock_reservation_type {
  TWINBLOCK_RESERVATION_NONE = 0,
  TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE = 1,
  TWINBLOCK_RESERVATION_EXCLUSIVE_ACCESS = 2,
  TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE_REGISTRANTS_ONLY = 3,
  TWINBLOCK_RESERVATION_EXCLUSIVE_ACCESS_REGISTRANTS_ONLY = 4,
  TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE_ALL_REGISTRANTS = 5,
  TWINBLOCK_RESERVATION_EXCLUSIVE_ACCESS_ALL_REGISTRANTS = 6
} twinblock_reservation_type;

typedef enum twinblock_reservation_action {
  TWINBLOCK_ACTION_REGISTER = 1, /* With other_key. */
  TWINBLOCK_ACTION_UNREGISTER = 2,
  TWINBLOCK_ACTION_REPLACE = 3, /* By other_key. */
  TWINBLOCK_ACTION_ACQUIRE = 4,
  TWINBLOCK_ACTION_PREEMPT = 5, /* The registrants with other_key. */
  TWINBLOCK_ACTION_PREEMPT_AND_ABORT = 6,
  TWINBLOCK_ACTION_RELEASE = 7,
  TWINBLOCK_ACTION_CLEAR = 8
} twinblock_reservation_action;

typedef struct twinblock_reservation_change {
  twinblock_reservation_action action;
  twinblock_reservation_type type; /* To acquire, preempt or release. */
  uint64_t current_key;
  uint64_t other_key;
  bool ignore_current_key; /* To unregister or replace. */
} twinblock_reservation_change;

typedef struct twinblock_reservation {
  twinblock_reservation_type type;
  uint32_t generation;
  size_t registrant_count;
} twinblock_reservation;

typedef struct twinblock_registrant {
  char node_name[TWINBLOCK_MAX_NAME_LENGTH + 1];
  bool is_holder;
  uint64_t key;
} twinblock_registrant;

/* Returns once every replica enforces the change. */
TWINBLOCK_API twinblock_status twinblock_change_reservation(twinblock_volume* volume,
                                                            const twinblock_reservation_change* change);
/* Stores the first `registrant_capacity` registrants. reservation->registrant_count counts all. */
TWINBLOCK_API twinblock_status twinblock_get_reservation(twinblock_volume* volume,
                                                         twinblock_reservation* reservation,
                                                         twinblock_registrant* registrants,
                                                         size_t registrant_capacity);

#ifdef __cplusplus
}
#endif

#endif
