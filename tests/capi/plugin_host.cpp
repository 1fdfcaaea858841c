// Usage: plugin_host LIBRARY_PATH
// Registers an exit handler, loads the library, and attaches the volume "data". The handler writes, closes
// the node, and prints both statuses.
#include <dlfcn.h>
#include <twinblock/twinblock.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#define LOAD_FUNCTION(name) reinterpret_cast<decltype(&(name))>(dlsym(library, #name))

namespace {

void* library = nullptr;
twinblock_node* node = nullptr;
twinblock_volume* volume = nullptr;

void close_storage() {
  // The fence of the first attachment makes the library log.
  const twinblock_attach_options options{.preempt = true};
  LOAD_FUNCTION(twinblock_attach)(node, "data", &options, &volume);
  const std::array<char, TWINBLOCK_BLOCK_SIZE> block{1};
  std::printf("%d ", LOAD_FUNCTION(twinblock_write)(volume, 0, block.data(), block.size()));
  std::printf("%d\n", LOAD_FUNCTION(twinblock_close_node)(node));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || std::atexit(close_storage) != 0) return 2;
  library = dlopen(arguments[1], RTLD_NOW);
  if (library == nullptr || LOAD_FUNCTION(twinblock_open_node)(nullptr, &node) != TWINBLOCK_OK ||
      LOAD_FUNCTION(twinblock_attach)(node, "data", nullptr, &volume) != TWINBLOCK_OK)
    std::_Exit(1);
  return 0;
}
