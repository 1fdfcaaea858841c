/* The Twinblock client library. See docs/library.md.
 *
 * Offsets and sizes are multiples of 512 bytes. Each 4 KiB block of a request is atomic and linearizable. A
 * write that succeeds is durable on every replica. A write that fails may still take effect, but never over a
 * write that was submitted after the failure was reported.
 *
 * Zero-initialized option structures select the defaults. */
#ifndef TWINBLOCK_TWINBLOCK_H
#define TWINBLOCK_TWINBLOCK_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TWINBLOCK_API __attribute__((visibility("default")))

#define TWINBLOCK_SECTOR_SIZE 512
#define TWINBLOCK_BLOCK_SIZE 4096
#define TWINBLOCK_MAX_TRANSFER_SIZE (32 << 20) /* Of one read or write. */
#define TWINBLOCK_MAX_PENDING_REQUESTS 4096    /* Per volume. */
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
  TWINBLOCK_RESERVATION_CONFLICT = 15
} twinblock_status;

/* Returns a static string. */
TWINBLOCK_API const char* twinblock_get_status_name(twinblock_status status);
/* Describes the last failed call of this thread or, inside a callback, the failure that it reports. Valid
 * until the thread's next call to this library. */
TWINBLOCK_API const char* twinblock_get_last_error(void);

/* ---- Nodes. A node has one event loop, and one connection per target shard for all of its volumes. */

typedef struct twinblock_node twinblock_node;

typedef enum twinblock_threading {
  /* A thread of the library runs the event loop and the callbacks. Any thread may call any function. */
  TWINBLOCK_THREADING_LIBRARY = 0,
  /* The thread that opens the node runs the event loop, inside twinblock_poll and the blocking functions, and
   * only that thread may use the node. This has the lowest latency. The thread must run the loop at least
   * once a second: 8 s without it fence the node's shared attachments. */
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
 * volumes may be in progress. Pending callbacks run first, and their submits fail with TWINBLOCK_FENCED. */
TWINBLOCK_API twinblock_status twinblock_close_node(twinblock_node* node);
/* For TWINBLOCK_THREADING_CALLER: runs the event loop until a callback has run or `timeout_us` have passed. 0
 * does not wait, and a negative value waits indefinitely. `callback_count` may be NULL. */
TWINBLOCK_API twinblock_status twinblock_poll(twinblock_node* node, int64_t timeout_us,
                                              size_t* callback_count);

/* ---- Volumes */

typedef struct twinblock_volume twinblock_volume;

typedef enum twinblock_mode {
  TWINBLOCK_MODE_EXCLUSIVE = 0, /* The only writer. */
  TWINBLOCK_MODE_SHARED = 1,
  TWINBLOCK_MODE_READ_ONLY = 2
} twinblock_mode;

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

/* ---- Asynchronous IO */

typedef enum twinblock_operation {
  TWINBLOCK_OPERATION_READ = 1,
  TWINBLOCK_OPERATION_WRITE = 2,
  /* Discard and write-zeroes, of any size: the range reads as zeros and its whole blocks are deallocated. */
  TWINBLOCK_OPERATION_WRITE_ZEROES = 3,
  /* Within one block: atomically writes `data` if the range equals `expected`. */
  TWINBLOCK_OPERATION_COMPARE_AND_WRITE = 4,
  /* Completed writes are already durable, so this only asks the targets whether the attachment is fenced. */
  TWINBLOCK_OPERATION_FLUSH = 5
} twinblock_operation;

/* Runs on the thread of the event loop. It may submit requests, but must not block, and blocking functions of
 * the same node fail inside it. */
typedef void (*twinblock_callback)(twinblock_status status, void* user_data);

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
TWINBLOCK_API twinblock_status twinblock_flush(twinblock_volume* volume);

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
