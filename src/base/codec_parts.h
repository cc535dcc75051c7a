#pragma once

#include <cmath>

#include "base/codec.h"
#include "base/ids.h"

// Lists, enumerations and amounts, as every format writes them.

namespace relaymesh {

template <typename Items, typename WriteItem>
void write_list(Writer& out, const Items& items, WriteItem write_item) {
  out.varint(items.size());
  for (const auto& item : items) write_item(out, item);
}

template <typename ReadItem>
auto read_list(Reader& in, size_t most, ReadItem read_item) {
  std::vector<decltype(read_item(in))> items;
  for (size_t left = in.count(most); left > 0 && in.ok(); --left) items.push_back(read_item(in));
  return items;
}

template <typename Enum>
void write_enum(Writer& out, Enum value) {
  out.varint(static_cast<uint64_t>(value));
}

template <typename Enum>
Enum read_enum(Reader& in, Enum last) {
  return static_cast<Enum>(in.varint(static_cast<uint64_t>(last)));
}

inline NodeId read_node(Reader& in) { return read_enum(in, NodeId{UINT16_MAX}); }

/// A finite number that is not negative.
inline double read_amount(Reader& in) {
  const double amount = in.real();
  in.require(std::isfinite(amount) && amount >= 0);
  return amount;
}

}  // namespace relaymesh
