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

struct ChangedExtents {
  std::vector<custody::Extent> all;

  void add(const ChangedExtents& other) { all.insert(all.end(), other.all.begin(), other.all.end()); }
};

ChangedExtents take_changed_extents(const Gateway& gateway) {
  ChangedExtents changed;
  for (custody::Custody* custody : gateway.stores().all()) changed.add({custody->take_changed_extents()});
  return changed;
}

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

/// The batches that follow a mark.
struct BatchAudit::Page {
  /// The store has another batch at the mark.
  bool has_other_chain = false;
  size_t batches = 0;
  node::AuditMark last;
  std::string text;
};

BatchAudit::BatchAudit(Control& control, node::AuditLog& log)
    : control_(control),
      log_(log),
      log_is_new_(log.written_lines() == 0),
      timer_(gateway_.runtime(), [this] { look(); }),
      share_timer_(gateway_.runtime(), [this] { share_marks(); }) {
  timer_.set_after(0s);
}

void BatchAudit::join(Group& group) {
  group.on_audit_marks = lifetime_.guard([this](const Buffer& message) { take_marks(message.view()); });
  share_timer_.set_after(kShareEvery);
}

void BatchAudit::look() {
  timer_.set_after(kIdleLookEvery);
  std::erase_if(followed_, [this](const auto& one) { return !control_.serves(one.second.extent.channel.peer); });
  if (log_.is_behind() || !looking_.expired()) return look_soon();
  const auto looking = std::make_shared<char>();
  looking_ = looking;
  control_.workers().sum(take_changed_extents, lifetime_.guard([this, looking](const ChangedExtents& changed) {
    for (const custody::Extent& extent : changed.all) follow(extent);
    catch_up();
  }));
}

void BatchAudit::catch_up() {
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
      read_page(path, followed);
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

void BatchAudit::read_page(const std::string& path, Followed& followed) {
  const custody::Extent& extent = followed.extent;
  const node::AuditMark mark = log_.mark(path).value_or(node::AuditMark());
  const auto list = [mark, last = extent.last, checks = mark.fingerprint != 0 && mark != followed.checked](
                        const Gateway& gateway, const ChannelId& channel) -> Page {
    if (!gateway.stores().serves(channel.peer)) return {};
    const custody::Custody& custody = gateway.custody(channel);
    if (checks) {
      const auto from_mark = custody.list_synced(channel, mark.through - 1);
      if (!from_mark.empty() && mark_of(from_mark.front()) != mark) return {.has_other_chain = true};
    }
    auto batches = custody.list_synced(channel, mark.through);
    // A worker has gone on since it told its extent, and a mark past that would mean that the store went back.
    std::erase_if(batches, [last](const custody::BatchInfo& batch) { return batch.seq > last; });
    if (batches.empty()) return {.last = mark};
    return {.batches = batches.size(), .last = mark_of(batches.back()), .text = batches_member(batches)};
  };
  const custody::Lookup lookup{
      .sent = true, .after = std::max(mark.through, extent.forgotten + 1) - 1, .count = custody::kMaxPageBatches + 1};
  const auto read = [list, lookup, channel = extent.channel](Gateway& gateway, const auto& reply) {
    if (!gateway.stores().serves(channel.peer)) return reply({});
    gateway.custody(channel).prefetch(channel, lookup, [=, &gateway] { reply(list(gateway, channel)); });
  };
  const auto reading = std::make_shared<char>();
  followed.reading = reading;
  control_.workers().ask<Page>(
      control_.worker_of(extent.channel.peer), read,
      lifetime_.guard([this, reading, path, mark](const Page& page) { copy_page(path, mark, page); }));
}

void BatchAudit::copy_page(const std::string& path, node::AuditMark from, const Page& page) {
  const auto found = followed_.find(path);
  if (found == followed_.end() || log_.mark(path).value_or(node::AuditMark()) != from) return;
  Followed& followed = found->second;
  if (page.has_other_chain) return renumber(path, followed, from.through - 1);
  followed.checked = page.last;
  if (page.batches == 0) return;
  log_.add({.action = "accepted",
            .path = path,
            .through = page.last.through,
            .fingerprint = page.last.fingerprint,
            .more = page.text});
  if (page.batches == custody::kMaxPageBatches) timer_.set_within(1ms);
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
