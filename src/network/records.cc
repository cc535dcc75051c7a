#include "network/records.h"

#include "base/channel_id.h"
#include "base/codec_parts.h"
#include "base/extensions.h"
#include "network/network_files.h"

namespace relaymesh::network {
namespace {

enum NodeTag : uint8_t { kTags = 1 };
enum SessionTag : uint8_t { kSessionClosing = 1, kPolicy = 2, kChannels = 3, kGbPerMonth = 4, kMarks = 5, kMaxMs = 6 };
enum ChannelMark : uint8_t { kStoppable = 1, kInstant = 2 };
enum EnrolmentTag : uint8_t { kBankClosing = 1, kRevocations = 2, kPartingKeys = 3 };

void write_keys(Writer& out, const std::vector<crypto::PublicKey>& keys) {
  write_list(out, keys, [](Writer& to, const crypto::PublicKey& key) { to.raw(key); });
}

std::vector<crypto::PublicKey> read_keys(Reader& in, size_t most) {
  return read_list(in, most, [](Reader& from) { return from.array<32>(); });
}

void write_items(Writer& out, const std::vector<std::string>& items) {
  write_list(out, items, [](Writer& to, const std::string& item) { to.text(item); });
}

std::vector<std::string> read_items(Reader& in) {
  return read_list(in, kMaxListItems, [](Reader& from) { return std::string(from.text(kMaxListItemBytes)); });
}

double read_up_to(Reader& in, double most) {
  const double amount = read_amount(in);
  in.require(amount <= most);
  return amount;
}

void write_fields(Writer& out, const Node& node) {
  write_enum(out.text(node.name), node.kind);
  out.text(node.carrier).text(node.region).real(node.capacity_mbps);
}

void read_fields(Reader& in, Node& node) {
  node = {.name = std::string(in.text(kMaxNameBytes)),
          .kind = read_enum(in, NodeKind::kRelay),
          .carrier = std::string(in.text(kMaxNameBytes)),
          .region = std::string(in.text(kMaxNameBytes)),
          .capacity_mbps = read_up_to(in, kMaxMbps)};
}

void write_more(Writer& out, const Node& node) {
  if (!node.tags.empty()) write_extension(out, kTags, [&](Writer& to) { write_items(to, node.tags); });
}

void read_more(uint64_t tag, Reader& in, Node& node) {
  if (tag == kTags) node.tags = read_items(in);
}

void write_fields(Writer& out, const Link& link) {
  out.varint(index(link.from)).varint(index(link.to));
  out.real(link.price_per_gb).real(link.capacity_mbps).real(link.latency_ms);
}

void read_fields(Reader& in, Link& link) {
  link = {.from = read_node(in),
          .to = read_node(in),
          .price_per_gb = read_up_to(in, kMaxPricePerGb),
          .capacity_mbps = read_up_to(in, kMaxMbps),
          .latency_ms = read_up_to(in, kMaxLatencyMs)};
}

void write_fields(Writer& out, const Session& session) {
  out.varint(index(session.from)).varint(index(session.to)).real(session.mbps).varint(session.z);
  write_enum(out, session.unit);
  write_enum(out, session.surplus);
}

void read_fields(Reader& in, Session& session) {
  session = {.from = read_node(in),
             .to = read_node(in),
             .mbps = read_up_to(in, kMaxMbps),
             .z = static_cast<uint32_t>(in.varint(kMaxZ)),
             .unit = read_enum(in, FailureUnit::kCarrier),
             .surplus = read_enum(in, Surplus::kStandby)};
}

void write_more(Writer& out, const Session& session) {
  if (session.closing) write_extension(out, kSessionClosing, [](Writer&) {});
  if (!session.policy.empty()) {
    write_extension(out, kPolicy, [&](Writer& to) {
      write_items(to, session.policy.only);
      write_items(to, session.policy.avoid);
    });
  }
  if (!session.channels.empty())
    write_extension(out, kChannels, [&](Writer& to) { write_items(to, session.channels); });
  if (session.gb_per_month) write_extension(out, kGbPerMonth, [&](Writer& to) { to.real(*session.gb_per_month); });
  const auto write_marks = [&](Writer& to, const std::string& name) {
    to.text(name).varint(session.is_instant(name) ? kStoppable | kInstant : kStoppable);
  };
  if (!session.stoppable.empty())
    write_extension(out, kMarks, [&](Writer& to) { write_list(to, session.stoppable, write_marks); });
  if (session.max_ms) write_extension(out, kMaxMs, [&](Writer& to) { to.real(*session.max_ms); });
}

/// Passes over marks of later releases. The session's channels have been read.
void read_marks(Reader& in, Session& session) {
  std::string last;
  for (size_t left = in.count(kMaxChannels); left > 0 && in.ok(); --left) {
    const std::string name(in.text(kMaxListItemBytes));
    const uint64_t marks = in.varint();
    in.require(name > last && session.has_channel(name) && (marks & (kStoppable | kInstant)) != kInstant);
    if ((marks & kStoppable) != 0) session.stoppable.push_back(name);
    if ((marks & kInstant) != 0) session.instant.push_back(name);
    last = name;
  }
}

void read_more(uint64_t tag, Reader& in, Session& session) {
  if (tag == kSessionClosing) session.closing = true;
  if (tag == kPolicy) session.policy = {read_items(in), read_items(in)};
  if (tag == kGbPerMonth) session.gb_per_month = read_up_to(in, kMaxGbPerMonth);
  if (tag == kMaxMs) session.max_ms = read_up_to(in, kMaxLatencyMs);
  if (tag == kMarks) read_marks(in, session);
  if (tag != kChannels) return;
  const std::vector<std::string>& names = session.channels = read_items(in);
  in.require(names.size() <= kMaxChannels && std::ranges::all_of(names, is_channel_name) &&
             std::ranges::adjacent_find(names, std::greater_equal()) == names.end());
}

void write_fields(Writer& out, const Contract& contract) {
  out.text(contract.carrier).real(contract.commit_dollars_per_month);
}

void read_fields(Reader& in, Contract& contract) { contract = {std::string(in.text(kMaxNameBytes)), read_amount(in)}; }

void write_fields(Writer& out, const Enrolment& enrolment) {
  write_keys(out.text(enrolment.address), enrolment.keys);
  write_keys(out, enrolment.former_keys);
  out.varint(enrolment.draining ? 1 : 0);
}

void read_fields(Reader& in, Enrolment& enrolment) {
  enrolment = {.address = std::string(in.text(kMaxAddressBytes)),
               .keys = read_keys(in, kMaxAcceptedKeys),
               .former_keys = read_keys(in, kMaxFormerKeys),
               .draining = in.varint(1) == 1};
}

void write_more(Writer& out, const Enrolment& enrolment) {
  if (enrolment.closing) write_extension(out, kBankClosing, [](Writer&) {});
  if (!enrolment.revocations.empty()) {
    write_extension(out, kRevocations, [&](Writer& list) {
      write_list(list, enrolment.revocations, [](Writer& to, const Revocation& revocation) {
        write_seconds(to.raw(revocation.key).varint(revocation.map_version), revocation.time);
      });
    });
  }
  if (!enrolment.parting_keys.empty()) {
    write_extension(out, kPartingKeys, [&](Writer& to) { write_keys(to, enrolment.parting_keys); });
  }
}

void read_more(uint64_t tag, Reader& in, Enrolment& enrolment) {
  if (tag == kBankClosing) enrolment.closing = true;
  if (tag == kRevocations) {
    enrolment.revocations = read_list(in, kMaxFormerKeys, [](Reader& from) {
      return Revocation{from.array<32>(), from.varint(), read_seconds(from)};
    });
  }
  if (tag == kPartingKeys) enrolment.parting_keys = read_keys(in, kMaxFormerKeys);
}

/// For the rows that have no extension yet.
template <typename Row>
void write_more(Writer& /*out*/, const Row& /*row*/) {}
template <typename Row>
void read_more(uint64_t /*tag*/, Reader& /*in*/, Row& /*row*/) {}

}  // namespace

void write_seconds(Writer& out, WallTime time) {
  out.varint(std::max<int64_t>(std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count(), 0));
}

WallTime read_seconds(Reader& in) {
  constexpr auto kLast = std::chrono::floor<std::chrono::seconds>(WallTime::duration::max());
  return WallTime(std::chrono::seconds(in.varint(kLast.count())));
}

template <typename Row>
Row read_bare(Reader& in) {
  Row row;
  read_fields(in, row);
  return row;
}

template <typename Row>
void write_record(Writer& out, const Row& row) {
  Writer record;
  write_fields(record, row);
  write_more(record, row);
  out.blob(record.view());
}

template <typename Row>
Row read_record(Reader& in) {
  Reader record(in.blob(in.remaining()));
  Row row = read_bare<Row>(record);
  read_extensions(record, [&](uint64_t tag, Reader& value) { read_more(tag, value, row); });
  in.require(record.ok());
  return row;
}

#define RM_INSTANTIATE(Row)                        \
  template Row read_bare(Reader&);                 \
  template void write_record(Writer&, const Row&); \
  template Row read_record(Reader&)
RM_INSTANTIATE(Node);
RM_INSTANTIATE(Link);
RM_INSTANTIATE(Session);
RM_INSTANTIATE(Contract);
RM_INSTANTIATE(Enrolment);
#undef RM_INSTANTIATE

}  // namespace relaymesh::network
