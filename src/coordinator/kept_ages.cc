#include "coordinator/kept_ages.h"

#include "base/codec_parts.h"
#include "base/files.h"
#include "network/network_files.h"
#include "node/messages.h"

namespace relaymesh::coordinator {
namespace {

using Mark = node::BacklogAge::Mark;
using std::chrono::milliseconds;

constexpr int64_t kLastMillisecond = int64_t{1} << 42;

}  // namespace

KeptAges::KeptAges(Runtime& runtime, std::filesystem::path path, const network::Network& network)
    : runtime_(runtime), path_(std::move(path)), writer_(runtime) {
  const auto read_mark = [&](Reader& in) {
    const auto age = runtime.wall_time() - WallTime(milliseconds(in.varint(kLastMillisecond)));
    return Mark{runtime.now() - std::max(std::chrono::floor<Duration>(age), Duration()), in.varint()};
  };
  const Bytes bytes = read_file(path_, node::kMaxMessageBytes).value_or(Bytes());
  Reader in(bytes);
  while (in.ok() && !in.finished()) {
    // By name, since other banks may get the places that a thief's map added.
    const std::optional<NodeId> from = network.find_node(in.text(network::kMaxNameBytes));
    const std::optional<NodeId> to = network.find_node(in.text(network::kMaxNameBytes));
    const std::string channel(in.text(kMaxChannelNameBytes));
    std::vector<Mark> marks = read_list(in, node::kMostReportedWaits, read_mark);
    if (from && to) ages_[{*from, *to}][channel] = std::move(marks);
  }
  if (!in.ok()) ages_.clear();
}

void KeptAges::keep(BacklogAges ages, const network::Network& network) {
  if (ages == ages_) return;
  ages_ = std::move(ages);
  const auto write_mark = [&](Writer& out, const Mark& mark) {
    const WallTime seen = runtime_.wall_time() - (runtime_.now() - mark.seen);
    out.varint(std::clamp<int64_t>(seen.time_since_epoch() / 1ms, 0, kLastMillisecond)).varint(mark.last_seq);
  };
  Writer out;
  for (const auto& [ends, channels] : ages_) {
    for (const auto& [channel, marks] : channels) {
      out.text(network.node(ends.first).name).text(network.node(ends.second).name).text(channel);
      write_list(out, marks, write_mark);
    }
  }
  writer_.write(path_, Buffer::copy_of(out.view()));
}

}  // namespace relaymesh::coordinator
