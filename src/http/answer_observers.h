#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

namespace relaymesh::io {

/// Each hears of an exchange's answer exactly once, whether it came before that or after.
class AnswerObservers {
 public:
  void add(std::function<void(int)> observer) {
    status_ ? observer(*status_) : waiting_.push_back(std::move(observer));
  }
  void tell(int status) {
    status_ = status;
    for (const auto& observer : std::exchange(waiting_, {})) observer(status);
  }

 private:
  std::optional<int> status_;
  std::vector<std::function<void(int)>> waiting_;
};

}  // namespace relaymesh::io
