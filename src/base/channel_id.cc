#include "base/channel_id.h"

namespace relaymesh {

bool is_channel_name(std::string_view text) {
  return !text.empty() && text.size() <= kMaxChannelNameBytes && text.front() != '-' && text.front() != '_' &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

PeerChannel PeerChannel::from_label(std::string_view label) {
  const size_t at = label.rfind('@');
  if (at == std::string_view::npos || !is_channel_name(label.substr(at + 1))) return {std::string(label)};
  return {std::string(label.substr(0, at)), std::string(label.substr(at + 1))};
}

}  // namespace relaymesh
