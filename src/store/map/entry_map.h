// A sorted set of disjoint block ranges, in chunks of 1 KiB: one key search and one short move per insertion.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>

#include "base/memory_pool.h"

namespace twinblock::store {

// Element has get_first_block(), get_end_block() and get_slice(first_block, end_block).
template <typename Element>
class EntryMap {
  struct Position {
    size_t chunk_index = 0;
    uint32_t element_index = 0;
  };

 public:
  // Invalidated by any change of the map.
  class Cursor {
   public:
    Cursor(const EntryMap& map, Position position) : map_(&map), position_(map.normalize(position)) {}
    bool is_valid() const { return position_.chunk_index < map_->chunks_.size(); }
    bool starts_before(uint32_t block) const { return is_valid() && (**this).get_first_block() < block; }
    const Element& operator*() const { return map_->get_element(position_); }
    const Element* operator->() const { return &**this; }
    void advance() { position_ = map_->normalize({position_.chunk_index, position_.element_index + 1}); }

   private:
    const EntryMap* map_;
    Position position_;
  };

  bool is_empty() const { return size_ == 0; }
  // Starts to load the elements that an operation on `block` needs.
  void prefetch(uint32_t block) const {
    if (chunks_.empty()) return;
    const Chunk& chunk = chunks_[find_chunk(block)];
    const auto* bytes = reinterpret_cast<const char*>(chunk.elements.get());
    for (size_t offset = 0; offset < chunk.count * sizeof(Element); offset += 64)
      __builtin_prefetch(bytes + offset, 1);
  }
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
  static constexpr size_t kChunkSize = 1024;
  static constexpr uint32_t kChunkCapacity = kChunkSize / sizeof(Element);

  struct ChunkDeleter {
    void operator()(Element* elements) const { free_pooled(elements, kChunkSize); }
  };
  struct Chunk {
    uint32_t first_block = 0;
    uint32_t count = 0;
    std::unique_ptr<Element[], ChunkDeleter> elements{static_cast<Element*>(allocate_pooled(kChunkSize))};
  };

  Element& get_element(Position position) const {
    return chunks_[position.chunk_index].elements[position.element_index];
  }
  void update_key(size_t chunk_index) {
    chunks_[chunk_index].first_block = get_element({chunk_index, 0}).get_first_block();
  }

  size_t find_chunk(uint32_t block) const {
    size_t index = 0;
    for (size_t count = chunks_.size(); count > 1; count -= count / 2) {
      index += chunks_[index + count / 2].first_block <= block ? count / 2 : 0;
    }
    return index;
  }

  // The result may be the end of a chunk, which is where an element that starts at `block` is inserted.
  Position locate(uint32_t block) const {
    if (chunks_.empty()) return {};
    const size_t chunk_index = find_chunk(block);
    // A branch-free scan loads the cache lines of a cold chunk in parallel, unlike a binary search.
    const Chunk& chunk = chunks_[chunk_index];
    uint32_t index = 0;
    for (uint32_t i = 0; i < chunk.count; ++i) index += chunk.elements[i].get_first_block() <= block;
    if (index > 0 && chunk.elements[index - 1].get_end_block() > block) --index;
    return {chunk_index, index};
  }

  Position normalize(Position position) const {
    const bool is_at_chunk_end = position.chunk_index < chunks_.size() &&
                                 position.element_index == chunks_[position.chunk_index].count;
    return is_at_chunk_end ? Position{position.chunk_index + 1, 0} : position;
  }

  void insert(Position position, const Element& element) {
    if (chunks_.empty()) chunks_.emplace_back();
    if (chunks_[position.chunk_index].count == kChunkCapacity) position = split_chunk(position);
    Chunk& chunk = chunks_[position.chunk_index];
    Element* elements = chunk.elements.get();
    std::copy_backward(elements + position.element_index, elements + chunk.count, elements + chunk.count + 1);
    elements[position.element_index] = element;
    ++chunk.count;
    ++size_;
    if (position.element_index == 0) update_key(position.chunk_index);
  }

  // Returns the new equivalent of `position`.
  Position split_chunk(Position position) {
    // An append leaves the chunk full, so that sequential writes use all of the memory.
    const uint32_t kept_count =
        position.element_index == kChunkCapacity ? kChunkCapacity : kChunkCapacity / 2;
    Chunk& upper = *chunks_.emplace(chunks_.begin() + position.chunk_index + 1);
    Chunk& lower = chunks_[position.chunk_index];
    upper.count = kChunkCapacity - kept_count;
    lower.count = kept_count;
    std::copy_n(lower.elements.get() + kept_count, upper.count, upper.elements.get());
    if (upper.count > 0) update_key(position.chunk_index + 1);
    if (position.element_index < kept_count) return position;
    return {position.chunk_index + 1, position.element_index - kept_count};
  }

  // Removes the elements of one chunk from `position` on that end at or before `end_block`.
  void erase_in_chunk(Position position, uint32_t end_block) {
    Chunk& chunk = chunks_[position.chunk_index];
    Element* first = chunk.elements.get() + position.element_index;
    Element* chunk_end = chunk.elements.get() + chunk.count;
    Element* last = std::find_if(first, chunk_end,
                                 [&](const Element& element) { return element.get_end_block() > end_block; });
    std::copy(last, chunk_end, first);
    chunk.count -= last - first;
    size_ -= last - first;
    if (chunk.count > 0) return update_key(position.chunk_index);
    chunks_.erase(chunks_.begin() + position.chunk_index);
  }

  // Most maps have one chunk, which then takes one cache miss less to reach.
  boost::container::small_vector<Chunk, 1> chunks_;
  size_t size_ = 0;
};

}  // namespace twinblock::store
