#include "custody/outbox/damage_search.h"

namespace relaymesh::custody {
namespace {

/// A huge batch must not keep a thread from the commits.
constexpr size_t kChunksInJob = 32;

void check_from(store::Store& store, const store::PayloadPtr& payload, size_t first,
                const std::function<void(bool)>& done) {
  const auto rest = std::span(payload->extents()).subspan(first);
  const Extents extents(rest.begin(), rest.begin() + std::min(rest.size(), kChunksInJob));
  const auto is_sound = std::make_shared<bool>();
  const auto job = [is_sound, extents, disk = store.disk()]() -> store::DiskStatus {
    for (const store::Extent& extent : extents) {
      const store::DiskResult<Buffer> chunk = store::read_chunk(*disk, extent);
      if (!chunk) return chunk.error().is_shortage ? tl::unexpected(chunk.error()) : store::DiskStatus();
    }
    *is_sound = true;
    return {};
  };
  store.run_read(job, [&store, payload, is_sound, done, next = first + extents.size()](bool) {
    *is_sound&& next < payload->extents().size() ? check_from(store, payload, next, done) : done(*is_sound);
  });
}

}  // namespace

void check_bytes(store::Store& store, const store::PayloadPtr& payload, const std::function<void(bool)>& done) {
  check_from(store, payload, 0, done);
}

void check_bytes_once_synced(store::Store& store, const store::PayloadPtr& payload,
                             const std::function<void(bool)>& done) {
  store.when_durable([&store, payload, done] { check_bytes(store, payload, done); });
}

void DamageSearch::start() {
  const std::optional<uint64_t> first = book_.first_unreadable();
  if (!first) return;
  begun_ = std::max(begun_, *first);
  context_.store->when_durable(lifetime_.guard([this, last = book_.last()] {
    through_ = last;
    if (!is_reading_) read_next();
  }));
}

void DamageSearch::read_next() {
  store::PayloadPtr payload;
  begun_ = std::max(begun_, book_.receipted());
  while (!payload && begun_ < std::min(through_, book_.last()) && !context_.failed()) {
    if (const Read<EntryPtr> entry = book_.chain().at(++begun_)) payload = (*entry)->payload;
  }
  is_reading_ = payload != nullptr;
  if (!is_reading_) return;
  check_bytes(*context_.store, payload, lifetime_.guard([this, payload, seq = begun_](bool is_sound) {
    // It may have been delivered, mended or renumbered meanwhile.
    const bool is_pending = seq > book_.receipted() && book_.chain().has(seq);
    const EntryPtr entry = !is_sound && is_pending ? book_.chain().at(seq).value_or(nullptr) : nullptr;
    if (entry && entry->payload && std::ranges::equal(entry->payload->extents(), payload->extents())) {
      book_.note_unreadable(seq);
      on_found_();
    }
    read_next();
  }));
}

}  // namespace relaymesh::custody
