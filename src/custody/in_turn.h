#pragma once

#include <utility>

#include "base/runtime.h"

namespace relaymesh::custody {

/// Runs numbered steps one after another. Each may end inside its call or later, and none deepens the stack.
class InTurn : public std::enable_shared_from_this<InTurn> {
 public:
  /// Ends a step. If it is dropped instead, nothing more runs.
  struct Done {
    void operator()(bool goes_on) const { turn->resume(goes_on); }
    std::shared_ptr<InTurn> turn;
  };
  using Step = std::function<void(size_t index, Done done)>;

  /// `finish` follows the last step, or the first that does not go on.
  static void run(size_t steps, Step step, Task finish) {
    std::shared_ptr<InTurn>(new InTurn(steps, std::move(step), std::move(finish)))->resume(true);
  }

 private:
  InTurn(size_t steps, Step step, Task finish) : steps_(steps), step_(std::move(step)), finish_(std::move(finish)) {}

  void resume(bool goes_on) {
    if (!goes_on) steps_ = next_;
    if (std::exchange(is_in_step_, false)) return;
    const Done done{shared_from_this()};
    while (next_ < steps_) {
      is_in_step_ = true;
      step_(next_++, done);
      if (std::exchange(is_in_step_, false)) return;
    }
    finish_();
  }

  size_t steps_;
  Step step_;
  Task finish_;
  size_t next_ = 0;
  bool is_in_step_ = false;
};

}  // namespace relaymesh::custody
