#pragma once

#include <cstdint>
#include <map>
#include <mutex>

namespace relaymesh::custody {

/// The half-received batches of one disk that get no further. Collecting frees none of their room, so they give way to
/// a batch that has nothing else to wait for. Their senders still have them whole. Thread-safe.
class IdleParts {
 public:
  /// One inbox's place among them.
  class Seat {
   public:
    explicit Seat(IdleParts& all) : all_(all) {}
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() { offer(0); }

    /// What dropping its part would free, or zero if it has no idle one. Returns whether it must drop that now.
    bool offer(uint64_t bytes);
    /// Tells the smallest of the others to give way, if that frees so much and none has yet to. So of two that keep
    /// each other out, only one does.
    void ask_for(uint64_t bytes);

   private:
    IdleParts& all_;
    uint64_t offered_ = 0;
  };

 private:
  struct Part {
    uint64_t bytes = 0;
    bool must_go = false;
  };

  std::mutex mutex_;
  std::map<const Seat*, Part> parts_;
};

}  // namespace relaymesh::custody
