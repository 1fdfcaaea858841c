/* Usage: abi_create_volume CLIENT_CONFIGURATION
 * Creates the volume "data" with the header of release 1.1.0, whose definition is shorter than today's. */
#include <stdio.h>
#include <twinblock/twinblock.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const twinblock_node_options options = {arguments[1], "coordinator", TWINBLOCK_THREADING_CALLER};
  const struct {
    twinblock_volume_definition definition;
    uint64_t invalid_sector_size; /* A library that reads past struct_size finds this. */
  } input = {{.struct_size = sizeof(input.definition), .volume_name = "data", .size_bytes = 1 << 20}, 1};
  twinblock_node* node = NULL;
  if (twinblock_open_node(&options, &node) == TWINBLOCK_OK &&
      twinblock_create_volume(node, &input.definition, 0) == TWINBLOCK_OK &&
      twinblock_close_node(node) == TWINBLOCK_OK)
    return 0;
  fprintf(stderr, "%s\n", twinblock_get_last_error());
  return 1;
}
