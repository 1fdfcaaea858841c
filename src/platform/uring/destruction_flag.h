#pragma once

namespace twinblock {

// Lets a member function detect that a callback destroyed its object.
class DestructionFlag {
 public:
  ~DestructionFlag() {
    if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  }
  // Returns false if `callback` destroyed this flag. Calls do not nest.
  template <typename Function>
  [[nodiscard]] bool invoke(Function callback) {
    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    callback();
    if (is_destroyed) return false;
    is_destroyed_ = nullptr;
    return true;
  }

 private:
  bool* is_destroyed_ = nullptr;
};

}  // namespace twinblock
