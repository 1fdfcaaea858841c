/* Calls every function of release 1.0.0 on the new volume "data". It is built against the header of that
 * release and against the current one. Each structure ends at an inaccessible page, so a library that expects
 * a longer one crashes. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <twinblock/twinblock.h>
#include <unistd.h>

#define CHECK(condition) check_condition(condition, #condition)

static void check_condition(bool is_true, const char* text) {
  if (is_true) return;
  fprintf(stderr, "failed: %s (%s)\n", text, twinblock_get_last_error());
  exit(1);
}

static void* allocate_before_guard_page(size_t size_bytes) {
  const size_t page_size = sysconf(_SC_PAGESIZE);
  char* pages = mmap(NULL, 2 * page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(pages != MAP_FAILED && mprotect(pages + page_size, page_size, PROT_NONE) == 0);
  return pages + page_size - size_bytes;
}

static void store_status(twinblock_status status, void* user_data) { *(twinblock_status*)user_data = status; }

static void check_io(twinblock_node* node, twinblock_volume* volume) {
  enum { kSize = TWINBLOCK_SECTOR_SIZE };
  static const char zeros[kSize], first[kSize] = "first", second[kSize] = "second";
  char output[kSize];
  CHECK(twinblock_write(volume, kSize, first, kSize) == TWINBLOCK_OK);
  CHECK(twinblock_compare_and_write(volume, kSize, zeros, second, kSize) == TWINBLOCK_MISCOMPARE);
  twinblock_status status = TWINBLOCK_BUSY;
  twinblock_request* request = allocate_before_guard_page(sizeof(*request));
  *request = (twinblock_request){
      TWINBLOCK_OPERATION_COMPARE_AND_WRITE, kSize, kSize, NULL, second, first, store_status, &status};
  size_t callback_count = 0;
  CHECK(twinblock_submit(volume, request) == TWINBLOCK_OK);
  CHECK(twinblock_poll(node, -1, &callback_count) == TWINBLOCK_OK && callback_count == 1 &&
        status == TWINBLOCK_OK);
  CHECK(twinblock_read(volume, kSize, output, kSize) == TWINBLOCK_OK && memcmp(output, second, kSize) == 0);
  CHECK(twinblock_write_zeroes(volume, kSize, kSize) == TWINBLOCK_OK);
  CHECK(twinblock_compare_and_write(volume, kSize, zeros, first, kSize) == TWINBLOCK_OK);
  CHECK(twinblock_discard(volume, twinblock_get_size_bytes(volume), kSize) == TWINBLOCK_OUT_OF_RANGE);
  CHECK(twinblock_flush(volume) == TWINBLOCK_OK && !twinblock_is_fenced(volume));
#ifdef TWINBLOCK_API_LEVEL
  /* API level 3 has extended this structure. */
  const struct iovec buffer = {output, kSize};
  twinblock_io_request* io_request = allocate_before_guard_page(sizeof(*io_request));
  *io_request = (twinblock_io_request){sizeof(*io_request),
                                       TWINBLOCK_OPERATION_READ,
                                       0,
                                       kSize,
                                       kSize,
                                       &buffer,
                                       1,
                                       NULL,
                                       NULL,
                                       store_status,
                                       &status};
  CHECK(twinblock_submit_io(volume, io_request) == TWINBLOCK_OK);
  CHECK(twinblock_poll(node, -1, NULL) == TWINBLOCK_OK && status == TWINBLOCK_OK &&
        memcmp(output, first, kSize) == 0);
#endif
}

static void check_reservation(twinblock_volume* volume) {
  const twinblock_reservation_type type = TWINBLOCK_RESERVATION_EXCLUSIVE_ACCESS;
  twinblock_reservation_change* change = allocate_before_guard_page(sizeof(*change));
  *change = (twinblock_reservation_change){.action = TWINBLOCK_ACTION_REGISTER, .other_key = 7};
  CHECK(twinblock_change_reservation(volume, change) == TWINBLOCK_OK);
  *change = (twinblock_reservation_change){TWINBLOCK_ACTION_ACQUIRE, type, 7, 0, false};
  CHECK(twinblock_change_reservation(volume, change) == TWINBLOCK_OK);
  twinblock_reservation* reservation = allocate_before_guard_page(sizeof(*reservation));
  twinblock_registrant* registrant = allocate_before_guard_page(sizeof(*registrant));
  CHECK(twinblock_get_reservation(volume, reservation, registrant, 1) == TWINBLOCK_OK);
  CHECK(reservation->type == type && reservation->registrant_count == 1);
  CHECK(strcmp(registrant->node_name, "node-1") == 0 && registrant->is_holder && registrant->key == 7);
}

int main(void) {
  twinblock_node_options* node_options = allocate_before_guard_page(sizeof(*node_options));
  *node_options = (twinblock_node_options){NULL, "node-1", TWINBLOCK_THREADING_CALLER};
  twinblock_attach_options* attach_options = allocate_before_guard_page(sizeof(*attach_options));
  *attach_options = (twinblock_attach_options){TWINBLOCK_MODE_SHARED, true, 20000, 30000};
  twinblock_node* node = NULL;
  twinblock_volume* preempted = NULL;
  twinblock_volume* volume = NULL;
  CHECK(twinblock_open_node(node_options, &node) == TWINBLOCK_OK);
  CHECK(twinblock_attach(node, "data", NULL, &preempted) == TWINBLOCK_OK);
  CHECK(twinblock_attach(node, "data", NULL, &volume) == TWINBLOCK_BUSY);
  CHECK(twinblock_attach(node, "data", attach_options, &volume) == TWINBLOCK_OK);
  CHECK(twinblock_flush(preempted) == TWINBLOCK_FENCED);
  CHECK(strstr(twinblock_get_status_name(TWINBLOCK_FENCED), "fenced") != NULL);
  check_io(node, volume);
  check_reservation(volume);
  CHECK(twinblock_detach(volume) == TWINBLOCK_OK && twinblock_close_node(node) == TWINBLOCK_OK);
#ifdef TWINBLOCK_API_LEVEL
  printf("library %s\n", twinblock_get_version());
#else
  puts("header 1.0.0");
#endif
  return 0;
}
