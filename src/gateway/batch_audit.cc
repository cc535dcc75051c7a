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
/// In place of a path's length. 0.4.0 stops reading there.
constexpr uint64_t kFingerprintsFollow = UINT32_MAX;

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

/// Short enough for any reader of JSON.
node::AuditMark mark_of(const custody::BatchInfo& batch) {
  return {batch.seq, Reader(batch.chain).fixed<uint64_t>() >> 11};
}

std::vector<Buffer> encode_marks(const node::AuditMarks& marks) {
  std::vector<Buffer> messages;
  for (auto next = marks.begin(); next != marks.end();) {
    Writer message;
    Writer fingerprints;
    for (message.fixed(kAuditMessage); next != marks.end() && message.view().size() <= kMarksMessageBytes; ++next) {
      message.text(next->first).varint(next->second.through);
      fingerprints.varint(next->second.fingerprint);
    }
    messages.push_back(Buffer::copy_of(message.varint(kFingerprintsFollow).raw(fingerprints.view()).view()));
  }
  return messages;
}

node::AuditMarks decode_marks(ByteView message) {
  node::AuditMarks marks;
  Reader in(message);
  for (uint64_t size = in.varint(); in.ok() && size != kFingerprintsFollow; size = in.varint()) {
    const std::string_view path = as_text(in.raw(size));
    const uint64_t through = in.varint();
    if (in.ok()) marks.emplace(path, node::AuditMark{through});
  }
  for (auto& [path, mark] : marks) mark.fingerprint = in.varint();
  return marks;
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
    const node::AuditMark logged = log_.mark(path).value_or(node::AuditMark());
    const uint64_t mark = logged.through;
    if (mark <= extent.last && (logged.fingerprint == 0 || mark <= extent.forgotten)) followed.checked = logged;
    if ((mark >= extent.last && logged == followed.checked) || !followed.reading.expired()) continue;
    look_soon();
    if (log_.is_behind()) return;
    if (mark > extent.last) {
      renumber(path, followed, extent.last);
    } else if (extent.side == Side::kInbox) {
      log_.add({.action = "collected", .path = path, .through = extent.last});
    } else if (mark < extent.forgotten) {
      log_.add({.action = "skip", .path = path, .detail = "their names are forgotten", .through = extent.forgotten});
    } else {
      const auto reading = std::make_shared<char>();
      followed.reading = reading;
      gateway_.custody(extent.channel)
          .prefetch(
              extent.channel,
              {.sent = true, .after = std::max(mark, extent.forgotten + 1) - 1, .count = custody::kMaxPageBatches + 1},
              lifetime_.guard([this, reading, name = path] { copy_page(name); }));
    }
  }
}

void BatchAudit::follow(const custody::Extent& extent) {
  const std::string path = path_of(gateway_.names_of(extent.channel), extent.side);
  Followed& followed = followed_.try_emplace(path, Followed{extent}).first->second;
  followed.extent = extent;
  const std::optional<node::AuditMark> mark = log_.mark(path);
  if (mark && mark->through > extent.unchanged) {
    renumber(path, followed, extent.unchanged);
  } else if (!mark && extent.side == Side::kOutbox && extent.unchanged > kMostInheritedBatches &&
             (log_is_new_ || !gateway_.is_lone())) {
    log_.add({.action = "skip",
              .path = path,
              .detail = "they are older than this log",
              .through = extent.unchanged - kMostInheritedBatches});
  }
}

void BatchAudit::renumber(const std::string& path, Followed& followed, uint64_t through) {
  const node::AuditMark mark = log_.mark(path).value_or(node::AuditMark());
  // Nothing tells how far the store went back while the log was not following it.
  if (mark.fingerprint != 0 && mark != followed.checked) through = std::min(through, followed.extent.forgotten);
  log_.add({.action = "renumber", .path = path, .through = through});
  followed.checked = {through};
}

void BatchAudit::copy_page(const std::string& path) {
  const auto found = followed_.find(path);
  if (found == followed_.end()) return;
  Followed& followed = found->second;
  const ChannelId& channel = followed.extent.channel;
  if (!gateway_.stores().serves(channel.peer)) return;
  const custody::Custody& custody = gateway_.custody(channel);
  const node::AuditMark mark = log_.mark(path).value_or(node::AuditMark());
  if (mark.fingerprint != 0 && mark != followed.checked) {
    const auto from_mark = custody.list_synced(channel, mark.through - 1);
    if (!from_mark.empty() && mark_of(from_mark.front()) != mark) return renumber(path, followed, mark.through - 1);
  }
  const auto batches = custody.list_synced(channel, mark.through);
  followed.checked = batches.empty() ? mark : mark_of(batches.back());
  if (batches.empty()) return;
  log_.add({.action = "accepted",
            .path = path,
            .through = followed.checked.through,
            .fingerprint = followed.checked.fingerprint,
            .more = batches_member(batches)});
  if (batches.size() == custody::kMaxPageBatches) timer_.set_within(1ms);
}

void BatchAudit::share_marks() {
  share_timer_.set_after(kShareEvery);
  node::AuditMarks marks = log_.synced_marks();
  std::erase_if(marks, [this](const auto& mark) { return !followed_.contains(mark.first); });
  const std::vector<Buffer> messages = encode_marks(marks);
  const Group& group = *gateway_.group();
  for (const group::MemberReport& other : group.member().report().members) {
    if (other.member == group.self()) continue;
    for (const Buffer& message : messages) group.network().send(other.member, {group::kApiChannel, {message}});
  }
}

void BatchAudit::take_marks(ByteView message) {
  for (const auto& [path, mark] : decode_marks(message)) {
    if (!followed_.contains(path)) log_.set_mark(path, mark);
  }
}

}  // namespace relaymesh::gateway
