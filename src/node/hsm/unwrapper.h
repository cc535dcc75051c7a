#pragma once

#include <future>

#include "base/result.h"
#include "base/runtime.h"

namespace relaymesh::node {

/// Unwraps a running role's keys on a thread that nothing waits for, since a token may never answer.
class Unwrapper {
 public:
  /// `take` runs on the loop.
  Unwrapper(Runtime& runtime, std::string uri, std::function<void(Result<std::string>)> take)
      : uri_(std::move(uri)), take_(std::move(take)), timer_(runtime, [this] { look(); }) {}

  /// If the token has yet to answer, it is asked again after that.
  void ask();

 private:
  void look();

  std::string uri_;
  std::function<void(Result<std::string>)> take_;
  std::future<Result<std::string>> answer_;
  bool is_wanted_ = false;
  Timer timer_;
};

}  // namespace relaymesh::node
