/* Appends messages to one ordered log that any number of nodes share, and prints the log.
 *
 *   twinblock volume create log --size 1G
 *   shared_log log node-1 "first message" "second message"
 *
 * Block 0 holds the number of reserved records. A writer reserves an index with fetch-and-add, and then
 * writes its record. Each record has a block of its own, so the writers share no lock but that of the
 * counter.
 *
 * A writer that stops between the two steps leaves a hole, as does a value that the counter skips. A reader
 * waits for HOLE_TIMEOUT_MS, and then marks the hole as skipped. Both use compare-and-write on an empty
 * record, so exactly one succeeds, and all readers see the same log. A writer that was only slow reserves
 * another index.
 *
 * The environment variable TWINBLOCK_CLUSTER names the cluster. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <threads.h>
#include <twinblock/twinblock.h>

enum { HOLE_POLL_INTERVAL_MS = 10, HOLE_TIMEOUT_MS = 1000 };
enum { RECORD_EMPTY = 0, RECORD_WRITTEN = 1, RECORD_SKIPPED = 2 };

typedef struct {
  uint8_t state;
  char text[TWINBLOCK_SECTOR_SIZE - 1];
} log_record;

static void exit_with_error(const char* message) {
  fprintf(stderr, "shared_log: %s\n", message);
  exit(1);
}

static void exit_on_error(twinblock_status status) {
  if (status != TWINBLOCK_OK) exit_with_error(twinblock_get_last_error());
}

static uint64_t get_record_offset(uint64_t index) { return (1 + index) * TWINBLOCK_BLOCK_SIZE; }

static uint64_t get_record_capacity(const twinblock_volume* volume) {
  return twinblock_get_size_bytes(volume) / TWINBLOCK_BLOCK_SIZE - 1;
}

/* Returns false, and stores the existing record in `current`, unless that was empty. `current` may be NULL.
 */
static bool write_record_once(twinblock_volume* volume, uint64_t index, const log_record* record,
                              log_record* current) {
  const log_record empty = {RECORD_EMPTY};
  const twinblock_status status = twinblock_compare_and_exchange(volume, get_record_offset(index), &empty,
                                                                 record, sizeof(empty), current);
  if (status != TWINBLOCK_MISCOMPARE) exit_on_error(status);
  return status == TWINBLOCK_OK;
}

static void append_record(twinblock_volume* volume, const log_record* record) {
  uint64_t index = 0;
  do {
    exit_on_error(twinblock_fetch_and_add(volume, 0, 1, TWINBLOCK_IO_ALLOW_GAPS, &index));
    if (index >= get_record_capacity(volume)) exit_with_error("the log is full");
  } while (!write_record_once(volume, index, record, NULL));
}

/* Returns a record that is written or skipped, and so never changes again. */
static log_record read_final_record(twinblock_volume* volume, uint64_t index, int* remaining_wait_ms) {
  log_record record;
  for (;; *remaining_wait_ms -= HOLE_POLL_INTERVAL_MS) {
    exit_on_error(twinblock_read(volume, get_record_offset(index), &record, sizeof(record)));
    if (record.state != RECORD_EMPTY) return record;
    if (*remaining_wait_ms <= 0) break;
    thrd_sleep(&(struct timespec){.tv_nsec = HOLE_POLL_INTERVAL_MS * 1000000L}, NULL);
  }
  const log_record skipped = {RECORD_SKIPPED};
  return write_record_once(volume, index, &skipped, &record) ? skipped : record;
}

static void print_log(twinblock_volume* volume) {
  uint64_t counters[TWINBLOCK_SECTOR_SIZE / sizeof(uint64_t)];
  exit_on_error(twinblock_read(volume, 0, counters, sizeof(counters)));
  /* All of these records were reserved before now, so their holes share one timeout. */
  int remaining_wait_ms = HOLE_TIMEOUT_MS;
  for (uint64_t index = 0; index < counters[0] && index < get_record_capacity(volume); ++index) {
    const log_record record = read_final_record(volume, index, &remaining_wait_ms);
    if (record.state == RECORD_WRITTEN)
      printf("%" PRIu64 " %.*s\n", index, (int)sizeof(record.text), record.text);
  }
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fprintf(stderr, "usage: shared_log VOLUME NODE [MESSAGE]...\n");
    return 2;
  }
  const twinblock_node_options node_options = {.node_name = argv[2], .threading = TWINBLOCK_THREADING_CALLER};
  const twinblock_attach_options attach_options = {.mode = TWINBLOCK_MODE_SHARED};
  twinblock_node* node = NULL;
  twinblock_volume* volume = NULL;
  exit_on_error(twinblock_open_node(&node_options, &node));
  exit_on_error(twinblock_attach(node, argv[1], &attach_options, &volume));
  for (int index = 3; index < argc; ++index) {
    log_record record = {RECORD_WRITTEN};
    if (snprintf(record.text, sizeof(record.text), "%s: %s", argv[2], argv[index]) >=
        (int)sizeof(record.text))
      exit_with_error("NODE and MESSAGE together exceed 508 bytes");
    append_record(volume, &record);
  }
  print_log(volume);
  exit_on_error(twinblock_close_node(node));
  return 0;
}
