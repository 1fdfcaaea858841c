/* Appends messages to a log that any number of nodes share, and prints the log.
 *
 *   twinblock volume create log --size 1G
 *   shared_log log node-1 "first message" "second message"
 *
 * Sector 0 holds the number of records. A node reserves records with compare-and-write, and then writes one
 * 512-byte sector for each. The environment variable TWINBLOCK_CLUSTER names the cluster. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <twinblock/twinblock.h>

typedef union {
  uint64_t record_count;
  char text[TWINBLOCK_SECTOR_SIZE];
} sector;

static void exit_on_error(twinblock_status status) {
  if (status == TWINBLOCK_OK) return;
  fprintf(stderr, "shared_log: %s\n", twinblock_get_last_error());
  exit(1);
}

static uint64_t get_record_offset(uint64_t record_index) { return (1 + record_index) * sizeof(sector); }

/* Returns the index of the first record. */
static uint64_t reserve_records(twinblock_volume* volume, uint64_t count) {
  for (;;) {
    sector expected;
    exit_on_error(twinblock_read(volume, 0, &expected, sizeof(sector)));
    sector next = expected;
    next.record_count += count;
    const twinblock_status status = twinblock_compare_and_write(volume, 0, &expected, &next, sizeof(sector));
    if (status == TWINBLOCK_MISCOMPARE) continue; /* Another node was first. */
    exit_on_error(status);
    return expected.record_count;
  }
}

static void on_record_written(twinblock_status status, void* pending_count) {
  exit_on_error(status);
  --*(int*)pending_count;
}

int main(int argc, char** argv) {
  if (argc < 4) {
    fprintf(stderr, "usage: shared_log VOLUME NODE MESSAGE...\n");
    return 2;
  }
  const int message_count = argc - 3;
  sector* records = calloc(message_count, sizeof(sector));
  if (records == NULL) return 1;

  const twinblock_node_options node_options = {.node_name = argv[2], .threading = TWINBLOCK_THREADING_CALLER};
  const twinblock_attach_options attach_options = {.mode = TWINBLOCK_MODE_SHARED};
  twinblock_node* node = NULL;
  twinblock_volume* volume = NULL;
  exit_on_error(twinblock_open_node(&node_options, &node));
  exit_on_error(twinblock_attach(node, argv[1], &attach_options, &volume));

  const uint64_t first_index = reserve_records(volume, message_count);
  int pending_count = message_count;
  for (int index = 0; index < message_count; ++index) {
    snprintf(records[index].text, sizeof(sector), "%s: %s", argv[2], argv[3 + index]);
    const twinblock_request request = {.operation = TWINBLOCK_OPERATION_WRITE,
                                       .offset_bytes = get_record_offset(first_index + index),
                                       .size_bytes = sizeof(sector),
                                       .data = &records[index],
                                       .callback = on_record_written,
                                       .user_data = &pending_count};
    exit_on_error(twinblock_submit(volume, &request));
  }
  while (pending_count > 0) exit_on_error(twinblock_poll(node, -1, NULL));
  free(records);

  for (uint64_t index = 0; index < first_index + message_count; ++index) {
    sector record;
    exit_on_error(twinblock_read(volume, get_record_offset(index), &record, sizeof(sector)));
    printf("%" PRIu64 " %.*s\n", index, (int)sizeof(sector), record.text);
  }
  exit_on_error(twinblock_close_node(node));
  return 0;
}
