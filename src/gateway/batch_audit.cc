#include "gateway/batch_audit.h"

#include "base/codec.h"
#include "http/http.h"

namespace relaymesh::gateway {
namespace {

using custody::Side;

constexpr Duration kIdleLookEvery = 1s;
constexpr Duration kShareEvery = 5s;
/// Of a store that is older than the log. All its names could push the earlier log out of the files that are kept.
constexpr uint64_t kMostInheritedBatches = 10'000;
constexpr size_t kMarksMessageBytes = 32 * 1024;

std::string path_of(const PeerChannel& names, Side side) {
  return fmt::format("/v1/{}/{}{}{}", side == Side::kOutbox ? "outbox" : "inbox", io::percent_encode(names.peer),
                     names.channel.empty() ? "" : "?channel=", names.channel);
}

std::string batches_member(const std::vector<custody::BatchInfo>& batches) {
  std::string text = R"(,"batches":[)";
  for (const custody::BatchInfo& batch : batches) {
    node::append_json_text(text.append(R"({"seq":)").append(std::to_string(batch.seq)).append(R"(,"id":)"), batch.id);
    text.append(R"(,"bytes":)").append(std::to_string(batch.bytes));
    text.append(R"(,"sha256":")").append(to_hex(batch.sha256)).append(R"("},)");
  }
  text.back() = ']';
  return text;
}

}  // namespace

BatchAudit::BatchAudit(Gateway& gateway, node::AuditLog& log)
    : gateway_(gateway),
      log_(log),
      log_is_new_(log.written_lines() == 0),
      timer_(gateway.runtime(), [this] { look(); }),
      share_timer_(gateway.runtime(), [this] { share_marks(); }) {
  timer_.set_after(0s);
}

void BatchAudit::join(Group& group) {
  group.on_audit_marks = lifetime_.guard([this](const Buffer& message) { take_marks(message.view()); });
  share_timer_.set_after(kShareEvery);
}

void BatchAudit::look() {
  timer_.set_after(kIdleLookEvery);
  std::erase_if(followed_,
                [this](const auto& one) { return !gateway_.stores().serves(one.second.extent.channel.peer); });
  if (log_.is_behind()) return look_soon();
  for (custody::Custody* custody : gateway_.stores().all()) {
    for (const custody::Extent& extent : custody->take_changed_extents()) follow(extent);
  }
  for (auto& [path, followed] : followed_) {
    const custody::Extent& extent = followed.extent;
    const uint64_t mark = log_.mark(path).value_or(0);
    if (mark >= extent.last || !followed.reading.expired()) continue;
    look_soon();
    if (log_.is_behind()) return;
    if (extent.side == Side::kInbox) {
      log_.add({.action = "collected", .path = path, .through = extent.last});
    } else if (mark < extent.forgotten) {
      log_.add({.action = "skip", .path = path, .detail = "their names are forgotten", .through = extent.forgotten});
    } else {
      const auto reading = std::make_shared<char>();
      followed.reading = reading;
      gateway_.custody(extent.channel)
          .prefetch(
              extent.channel, {.sent = true, .after = mark, .count = custody::kMaxPageBatches},
              lifetime_.guard([this, reading, name = path, channel = extent.channel] { copy_page(name, channel); }));
    }
  }
}

void BatchAudit::follow(const custody::Extent& extent) {
  const std::string path = path_of(gateway_.names_of(extent.channel), extent.side);
  followed_.try_emplace(path, Followed{extent}).first->second.extent = extent;
  const std::optional<uint64_t> mark = log_.mark(path);
  if (mark > extent.unchanged) {
    log_.add({.action = "renumber", .path = path, .through = extent.unchanged});
  } else if (!mark && extent.side == Side::kOutbox && extent.unchanged > kMostInheritedBatches &&
             (log_is_new_ || !gateway_.is_lone())) {
    log_.add({.action = "skip",
              .path = path,
              .detail = "they are older than this log",
              .through = extent.unchanged - kMostInheritedBatches});
  }
}

void BatchAudit::copy_page(const std::string& path, const ChannelId& channel) {
  if (!gateway_.stores().serves(channel.peer)) return;
  const auto batches = gateway_.custody(channel).list_synced(channel, log_.mark(path).value_or(0));
  if (batches.empty()) return;
  log_.add({.action = "accepted", .path = path, .through = batches.back().seq, .more = batches_member(batches)});
  if (batches.size() == custody::kMaxPageBatches) timer_.set_within(1ms);
}

void BatchAudit::share_marks() {
  share_timer_.set_after(kShareEvery);
  std::vector<Writer> messages;
  for (const auto& [path, mark] : log_.synced_marks()) {
    if (!followed_.contains(path)) continue;
    if (messages.empty() || messages.back().view().size() > kMarksMessageBytes)
      messages.emplace_back().fixed(kAuditMessage);
    messages.back().text(path).varint(mark);
  }
  const Group& group = *gateway_.group();
  for (const group::MemberReport& other : group.member().report().members) {
    if (other.member == group.self()) continue;
    for (const Writer& message : messages)
      group.network().send(other.member, {group::kApiChannel, {Buffer::copy_of(message.view())}});
  }
}

void BatchAudit::take_marks(ByteView message) {
  for (Reader in(message); in.remaining() > 0;) {
    const std::string_view path = in.text(in.remaining());
    const uint64_t mark = in.varint();
    if (in.ok() && !followed_.contains(path)) log_.set_mark(path, mark);
  }
}

}  // namespace relaymesh::gateway
