#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace relaymesh {

/// Says what is wrong, where, and what to do.
struct Error {
  std::string message;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

template <typename... Args>
tl::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace relaymesh

#define RM_JOIN_TOKENS(a, b) a##b
#define RM_JOIN(a, b) RM_JOIN_TOKENS(a, b)

/// Returns the error of a failed Result or Status.
#define RM_TRY(expression)                                                                   \
  do {                                                                                       \
    if (auto rm_result = (expression); !rm_result) return tl::unexpected(rm_result.error()); \
  } while (false)

/// `RM_ASSIGN(auto x, f())` takes the value of a Result, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define RM_ASSIGN(target, expression)                                                             \
  auto RM_JOIN(rm_result, __LINE__) = (expression);                                               \
  if (!RM_JOIN(rm_result, __LINE__)) return tl::unexpected(RM_JOIN(rm_result, __LINE__).error()); \
  target = std::move(*RM_JOIN(rm_result, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
