#pragma once

#include <functional>
#include <memory>
#include <mutex>

namespace twinblock {

// Thread-safe: runs a function on the thread of one event loop, and never inside the call.
using PostFunction = std::function<void(std::function<void()>)>;

// Lets other threads run functions on the thread that owns it. None runs after its destructor, so they may
// refer to the owner.
class Mailbox {
 public:
  // May outlive the mailbox and its event loop.
  class Sender {
   public:
    void send(std::function<void()> function) const {
      const std::lock_guard lock(state_->mutex);
      if (!state_->post) return;
      // Only the thread that runs this changes `post`.
      state_->post([state = state_, function = std::move(function)] {
        if (state->post) function();
      });
    }

   private:
    friend class Mailbox;
    struct State {
      std::mutex mutex;
      PostFunction post;
    };

    std::shared_ptr<State> state_ = std::make_shared<State>();
  };

  explicit Mailbox(PostFunction post) { sender_.state_->post = std::move(post); }
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() {
    const std::lock_guard lock(sender_.state_->mutex);
    sender_.state_->post = nullptr;
  }

  const Sender& get_sender() const { return sender_; }

 private:
  Sender sender_;
};

}  // namespace twinblock
