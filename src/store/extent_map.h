// A sorted set of disjoint block ranges, in chunks of 1 KiB: one key search and one short move per insertion.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/memory_pool.h"

namespace twinblock::store {

// Element has get_first_block(), get_end_block() and get_slice(first_block, end_block).
template <typename Element>
class ExtentMap {
  struct Position {
    size_t chunk_index = 0;
    uint32_t element_index = 0;
  };

 public:
  // Invalidated by any change of the map.
  class Cursor {
   public:
    Cursor(const ExtentMap& map, Position position) : map_(&map), position_(map.normalize(position)) {}
    bool is_valid() const { return position_.chunk_index < map_->chunks_.size(); }
    bool starts_before(uint32_t block) const { return is_valid() && (**this).get_first_block() < block; }
    const Element& operator*() const { return map_->get_element(position_); }
    const Element* operator->() const { return &**this; }
    void advance() { position_ = map_->normalize({position_.chunk_index, position_.element_index + 1}); }

   private:
    const ExtentMap* map_;
    Position position_;
  };

  bool is_empty() const { return size_ == 0; }
  size_t get_size() const { return size_; }
  // Returns the first element that ends after `block`.
  Cursor find(uint32_t block) const { return {*this, locate(block)}; }

  // Replaces whatever overlaps `element`.
  void assign(const Element& element) {
    Position position = locate(element.get_first_block());
    if (Cursor(*this, position).starts_before(element.get_end_block())) {
      Element& existing = get_element(normalize(position));
      if (existing.get_first_block() == element.get_first_block() &&
          existing.get_end_block() == element.get_end_block()) {
        existing = element;
        return;
      }
      erase(element.get_first_block(), element.get_end_block());
      position = locate(element.get_first_block());
    }
    insert(position, element);
  }

  void erase(uint32_t first_block, uint32_t end_block) {
    Position position = normalize(locate(first_block));
    while (Cursor(*this, position).starts_before(end_block)) {
      Element& element = get_element(position);
      const Element original = element;
      if (original.get_first_block() < first_block) {
        element = original.get_slice(original.get_first_block(), first_block);
        ++position.element_index;
        if (original.get_end_block() > end_block) {
          insert(position, original.get_slice(end_block, original.get_end_block()));
          return;
        }
      } else if (original.get_end_block() > end_block) {
        element = original.get_slice(end_block, original.get_end_block());
        update_key(position.chunk_index);
        return;
      } else {
        erase_in_chunk(position, end_block);
      }
      position = normalize(position);
    }
  }

 private:
  static constexpr uint32_t kChunkCapacity = (1024 - 8) / sizeof(Element);

  struct Chunk {
    Chunk() {}  // Leaves the elements uninitialized.
    static void* operator new(size_t size_bytes) { return allocate_pooled(size_bytes); }
    static void operator delete(void* chunk, size_t size_bytes) { free_pooled(chunk, size_bytes); }

    uint32_t count = 0;
    union {
      std::array<Element, kChunkCapacity> elements;
    };
  };

  Element& get_element(Position position) const {
    return chunks_[position.chunk_index]->elements[position.element_index];
  }
  void update_key(size_t chunk_index) {
    keys_[chunk_index] = get_element({chunk_index, 0}).get_first_block();
  }

  // The result may be the end of a chunk, which is where an element that starts at `block` is inserted.
  Position locate(uint32_t block) const {
    if (chunks_.empty()) return {};
    size_t chunk_index = 0;
    for (size_t count = keys_.size(); count > 1; count -= count / 2) {
      chunk_index += keys_[chunk_index + count / 2] <= block ? count / 2 : 0;
    }
    // A branch-free scan loads the cache lines of a cold chunk in parallel, unlike a binary search.
    const Chunk& chunk = *chunks_[chunk_index];
    uint32_t index = 0;
    for (uint32_t i = 0; i < chunk.count; ++i) index += chunk.elements[i].get_first_block() <= block;
    if (index > 0 && chunk.elements[index - 1].get_end_block() > block) --index;
    return {chunk_index, index};
  }

  Position normalize(Position position) const {
    const bool is_at_chunk_end = position.chunk_index < chunks_.size() &&
                                 position.element_index == chunks_[position.chunk_index]->count;
    return is_at_chunk_end ? Position{position.chunk_index + 1, 0} : position;
  }

  Chunk& insert_chunk(size_t chunk_index) {
    keys_.insert(keys_.begin() + chunk_index, 0);
    return **chunks_.insert(chunks_.begin() + chunk_index, std::make_unique<Chunk>());
  }

  void insert(Position position, const Element& element) {
    if (chunks_.empty()) insert_chunk(0);
    Chunk* chunk = chunks_[position.chunk_index].get();
    if (chunk->count == kChunkCapacity) {
      // An append leaves the chunk full, so that sequential writes use all of the memory.
      const uint32_t kept_count =
          position.element_index == kChunkCapacity ? kChunkCapacity : kChunkCapacity / 2;
      Chunk& upper = insert_chunk(position.chunk_index + 1);
      std::copy(chunk->elements.begin() + kept_count, chunk->elements.end(), upper.elements.begin());
      upper.count = kChunkCapacity - kept_count;
      chunk->count = kept_count;
      if (upper.count > 0) update_key(position.chunk_index + 1);
      if (position.element_index >= kept_count) {
        position = {position.chunk_index + 1, position.element_index - kept_count};
        chunk = &upper;
      }
    }
    Element* elements = chunk->elements.data();
    std::copy_backward(elements + position.element_index, elements + chunk->count,
                       elements + chunk->count + 1);
    elements[position.element_index] = element;
    ++chunk->count;
    ++size_;
    if (position.element_index == 0) update_key(position.chunk_index);
  }

  // Removes the elements of one chunk from `position` on that end at or before `end_block`.
  void erase_in_chunk(Position position, uint32_t end_block) {
    Chunk& chunk = *chunks_[position.chunk_index];
    Element* first = chunk.elements.data() + position.element_index;
    Element* chunk_end = chunk.elements.data() + chunk.count;
    Element* last = std::find_if(first, chunk_end,
                                 [&](const Element& element) { return element.get_end_block() > end_block; });
    std::copy(last, chunk_end, first);
    chunk.count -= last - first;
    size_ -= last - first;
    if (chunk.count > 0) return update_key(position.chunk_index);
    keys_.erase(keys_.begin() + position.chunk_index);
    chunks_.erase(chunks_.begin() + position.chunk_index);
  }

  std::vector<uint32_t> keys_;  // The first block of each chunk.
  std::vector<std::unique_ptr<Chunk>> chunks_;
  size_t size_ = 0;
};

}  // namespace twinblock::store
