#include "group/messages.h"

#include "group/codec.h"

namespace relaymesh::store {
BOOST_DESCRIBE_STRUCT(RoomUse, (), (taken, unwritten, asked, oversized))
BOOST_DESCRIBE_STRUCT(Yield, (), (retained, returning))
}  // namespace relaymesh::store

namespace relaymesh::group {

BOOST_DESCRIBE_STRUCT(Operation, (), (kind, name, new_name, offset, discarded_bytes, bytes, is_uncached))
BOOST_DESCRIBE_STRUCT(Stance, (),
                      (promise, record, holding, is_open, is_serving, is_copying, has_yielded, copies, is_claiming,
                       batch_bytes))
BOOST_DESCRIBE_STRUCT(Balance, (), (version, members, owners))
BOOST_DESCRIBE_STRUCT(Contacts, (), (can_use_register, register_is_whole, silent_relays))
BOOST_DESCRIBE_STRUCT(Allowance, (), (to, limit, heard_round))
BOOST_DESCRIBE_STRUCT(RoomNews, (), (use, yields, round, allowances, yield, most_retained))
BOOST_DESCRIBE_STRUCT(Health, (), (is_full, is_stalled, goes_last))
BOOST_DESCRIBE_STRUCT(Heartbeat, (),
                      (boot, heard, has_caught_up, is_draining, directory, shards, health, reach, map_version))
BOOST_DESCRIBE_STRUCT(Topic, (), (shard, term))
BOOST_DESCRIBE_STRUCT(Canvass, (), (topic))
BOOST_DESCRIBE_STRUCT(Vote, (), (topic, record, holding))
BOOST_DESCRIBE_STRUCT(Announce, (), (topic, record))
BOOST_DESCRIBE_STRUCT(Noted, (), (topic))
BOOST_DESCRIBE_STRUCT(Refused, (), (topic, promise))
BOOST_DESCRIBE_STRUCT(Check, (), (topic, id))
BOOST_DESCRIBE_STRUCT(Checked, (), (topic, id))
BOOST_DESCRIBE_STRUCT(Shipment, (),
                      (topic, feed, serial, from, tenure, operations, filling, adoption, keep_from, voids_old_copy,
                       is_damaged))
BOOST_DESCRIBE_STRUCT(Applied, (), (topic, feed, shipments, position, is_adopted, stamp, free_bytes, size_bytes))
BOOST_DESCRIBE_STRUCT(DigestComparison, (), (name, offset, bytes, ends_file, digests))
BOOST_DESCRIBE_STRUCT(Difference, (), (serial, parts, lacks_whole_file))
BOOST_DESCRIBE_STRUCT(Broken, (), (topic, feed, holding))
BOOST_DESCRIBE_STRUCT(Release, (), (topic))
BOOST_DESCRIBE_STRUCT(Flaw, (), (name, offset, size, checksum))
BOOST_DESCRIBE_STRUCT(Need, (), (topic, id, flaws))
BOOST_DESCRIBE_STRUCT(Spares, (), (topic, id, chunks))

template <>
struct Extensions<Heartbeat> {
  static constexpr uint64_t kPromised = 1;
  static constexpr uint64_t kFree = 2;
  static constexpr uint64_t kPace = 3;
  static constexpr uint64_t kSites = 4;
  static constexpr uint64_t kRoom = 5;
  static constexpr uint64_t kEra = 6;
  static constexpr uint64_t kInventory = 7;
  static constexpr uint64_t kLeftovers = 8;
  static constexpr uint64_t kBalance = 9;
  static constexpr uint64_t kContacts = 10;
  static constexpr uint64_t kFenced = 11;
  static constexpr uint64_t kDeadEnds = 13;
  static constexpr uint64_t kFailed = 14;
  static constexpr uint64_t kFilling = 15;
  static constexpr uint64_t kStall = 20;
  static constexpr uint64_t kStoreFormat = 21;
  static constexpr uint64_t kOffers = 22;
  static constexpr uint64_t kFencingEra = 23;
  static constexpr uint64_t kClock = 24;
  static constexpr uint64_t kLatestMs = uint64_t{1} << 48;

  /// In the order of the tags, or the reader refuses it.
  static void write(Writer& out, const Heartbeat& heartbeat) {
    write_extension(out, kPromised, [&](Writer& value) { value.varint(heartbeat.promised_bytes); });
    write_extension(out, kFree, [&](Writer& value) { value.varint(heartbeat.free_bytes); });
    write_extension(out, kPace, [&](Writer& value) {
      value.varint(static_cast<uint8_t>(heartbeat.health.slowness)).varint(heartbeat.save_time / 1ms);
      value.varint(heartbeat.clogged.size());
      for (const MemberId member : heartbeat.clogged) value.varint(member);
    });
    put_sites(out, kSites, heartbeat.directory);
    put_extension(out, kRoom, heartbeat.room);
    put_era(out, kEra, heartbeat.directory);
    put_inventory(out, kInventory, heartbeat.inventory);
    if (heartbeat.has_leftovers) put_extension(out, kLeftovers, true);
    put_extension(out, kBalance, heartbeat.balance);
    put_extension(out, kContacts, heartbeat.contacts);
    if (heartbeat.is_fenced) put_extension(out, kFenced, true);
    if (!heartbeat.dead_ends.empty()) put_extension(out, kDeadEnds, heartbeat.dead_ends);
    if (heartbeat.health.has_failed) put_extension(out, kFailed, true);
    if (std::ranges::any_of(heartbeat.shards, [](const Stance& stance) { return stance.filling_for >= 1s; })) {
      write_extension(out, kFilling, [&](Writer& value) {
        for (const Stance& stance : heartbeat.shards) value.varint(stance.filling_for / 1s);
      });
    }
    if (heartbeat.stall > 0s) write_extension(out, kStall, [&](Writer& value) { value.varint(heartbeat.stall / 1ms); });
    put_extension(out, kStoreFormat, heartbeat.store_format);
    if (!heartbeat.offers.empty()) put_extension(out, kOffers, heartbeat.offers);
    if (heartbeat.fencing_era > 0) put_extension(out, kFencingEra, heartbeat.fencing_era);
    if (const Duration clock = heartbeat.clock.value_or(WallTime()).time_since_epoch(); clock > 0s)
      write_extension(out, kClock, [&](Writer& value) { value.varint(clock / 1ms); });
  }
  static void read(Reader& in, Heartbeat& heartbeat) {
    heartbeat.is_too_old = true;
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      if (tag == kStoreFormat) heartbeat.is_too_old = false;
      if (tag == kPromised) heartbeat.promised_bytes = value.varint();
      if (tag == kFree) heartbeat.free_bytes = value.varint();
      if (tag == kSites) get_sites(value, heartbeat.directory);
      if (tag == kRoom) get_extension(value, heartbeat.room);
      if (tag == kEra) get_era(value, heartbeat.directory);
      if (tag == kInventory) heartbeat.inventory = get_inventory(value);
      if (tag == kLeftovers) get_extension(value, heartbeat.has_leftovers);
      if (tag == kBalance) get_extension(value, heartbeat.balance);
      if (tag == kContacts) get_extension(value, heartbeat.contacts);
      if (tag == kFenced) get_extension(value, heartbeat.is_fenced);
      if (tag == kStall) heartbeat.stall = static_cast<int64_t>(std::min<uint64_t>(value.varint(), UINT32_MAX)) * 1ms;
      if (tag == kDeadEnds) get_extension(value, heartbeat.dead_ends);
      if (tag == kFailed) get_extension(value, heartbeat.health.has_failed);
      if (tag == kStoreFormat) get_extension(value, heartbeat.store_format);
      if (tag == kOffers) get_extension(value, heartbeat.offers);
      if (tag == kFencingEra) get_extension(value, heartbeat.fencing_era);
      if (tag == kClock) heartbeat.clock = WallTime(static_cast<int64_t>(std::min(value.varint(), kLatestMs)) * 1ms);
      for (ShardId shard = 0; tag == kFilling && shard < kShards; ++shard)
        heartbeat.shards[shard].filling_for = static_cast<int64_t>(std::min<uint64_t>(value.varint(), UINT32_MAX)) * 1s;
      if (tag != kPace) return;
      heartbeat.health.slowness = static_cast<Slowness>(value.varint());
      heartbeat.save_time = static_cast<int64_t>(value.varint()) * 1ms;
      for (size_t left = value.count(kMaxMembers); left > 0; --left)
        heartbeat.clogged.insert(static_cast<MemberId>(value.varint()));
    });
  }
};

template <>
struct Extensions<Shipment> {
  static constexpr uint64_t kBriefing = 1;
  static constexpr uint64_t kMayMend = 2;
  static constexpr uint64_t kComparison = 3;
  static constexpr uint64_t kClosedSince = 4;
  static constexpr uint64_t kSyncedAt = 5;

  static void write(Writer& out, const Shipment& shipment) {
    if (shipment.briefing) write_extension(out, kBriefing, [&](Writer& value) { value.raw(*shipment.briefing); });
    if (shipment.may_mend) put_extension(out, kMayMend, true);
    if (shipment.comparison) put_extension(out, kComparison, *shipment.comparison);
    if (shipment.closed_since) put_extension(out, kClosedSince, *shipment.closed_since);
    if (shipment.synced_at != 0) put_extension(out, kSyncedAt, shipment.synced_at);
  }
  static void read(Reader& in, Shipment& shipment) {
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      if (tag == kBriefing) shipment.briefing = to_bytes(value.raw(value.remaining()));
      if (tag == kMayMend) get_extension(value, shipment.may_mend);
      if (tag == kComparison) get_extension(value, shipment.comparison.emplace());
      if (tag == kClosedSince) get_extension(value, shipment.closed_since.emplace());
      if (tag == kSyncedAt) get_extension(value, shipment.synced_at);
    });
  }
};

template <>
struct Extensions<Applied> {
  static constexpr uint64_t kDifferences = 1;
  static constexpr uint64_t kSettled = 2;

  static void write(Writer& out, const Applied& applied) {
    if (applied.is_mending) put_extension(out, kDifferences, applied.differences);
    if (!applied.settled.empty()) put_extension(out, kSettled, applied.settled);
  }
  static void read(Reader& in, Applied& applied) {
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      if (tag == kSettled) get_extension(value, applied.settled);
      if (tag != kDifferences) return;
      applied.is_mending = true;
      get_extension(value, applied.differences);
    });
  }
};

namespace {

template <typename Kind>
std::optional<Message> parse_as(const Buffer& fields) {
  std::optional<Kind> parsed = decode_fields<Kind>(fields);
  if constexpr (!std::is_same_v<Kind, Heartbeat>) {
    if (parsed && parsed->topic.shard >= kShards) return std::nullopt;
  }
  return parsed ? std::optional<Message>(std::move(*parsed)) : std::nullopt;
}

template <typename... Kinds>
std::optional<Message> parse_any(const Buffer& bytes, std::type_identity<std::variant<Kinds...>> /*kinds*/) {
  std::optional<Message> message;
  ((bytes.view().front() == Kinds::kKind ? void(message = parse_as<Kinds>(bytes.slice(1))) : void()), ...);
  return message;
}

}  // namespace

Parcel encode(const Message& message) {
  return std::visit(
      []<typename Kind>(const Kind& kind) {
        Parcel parcel{kPromptChannel, encode_pieces(Kind::kKind, kind)};
        // A new term that overtook the last one's shipments would break their feed.
        using Prompt = boost::mp11::mp_list<Heartbeat, Check, Checked, Applied>;
        if constexpr (!boost::mp11::mp_contains<Prompt, Kind>::value) parcel.channel = channel_of(kind.topic.shard);
        return parcel;
      },
      message);
}

std::optional<Message> parse_message(const Buffer& bytes) {
  return bytes.empty() ? std::nullopt : parse_any(bytes, std::type_identity<Message>());
}

}  // namespace relaymesh::group
