#include "network/quorum.h"

#include <set>

#include "base/codec_parts.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kRootPurpose = "relaymesh map root";
constexpr std::string_view kLineagePurpose = "relaymesh map root and handovers";

void write_quorum(Writer& out, const Quorum& quorum) {
  write_list(out, quorum.keys, [](Writer& to, const crypto::PublicKey& key) { to.raw(key); });
  out.varint(quorum.threshold);
}

Quorum read_quorum(Reader& in) {
  Quorum quorum{read_list(in, kMaxQuorumKeys, [](Reader& from) { return from.array<32>(); })};
  quorum.threshold = in.varint(quorum.keys.size());
  in.require(quorum.threshold > 0 && std::set(quorum.keys.begin(), quorum.keys.end()).size() == quorum.keys.size());
  return quorum;
}

}  // namespace

bool Quorum::has(const crypto::PublicKey& key) const { return std::ranges::find(keys, key) != keys.end(); }

size_t Quorum::count(std::span<const Approval> approvals) const {
  return std::ranges::count_if(keys, [&](const crypto::PublicKey& key) {
    return std::ranges::find(approvals, key, &Approval::key) != approvals.end();
  });
}

bool Quorum::covers(const Quorum& other) const {
  return other.threshold >= threshold && std::ranges::all_of(other.keys, [this](const auto& key) { return has(key); });
}

OperatorKeys OperatorKeys::for_new_maps() const {
  OperatorKeys keys = *this;
  for (Former& one : keys.former) one.quorum.threshold = one.quorum.keys.size() + 1;
  return keys;
}

bool OperatorKeys::outdate(const Handover& handover) const {
  return std::ranges::any_of(former, [&](const Former& one) {
    return handover.version <= one.last_version &&
           std::ranges::any_of(handover.quorum.keys, [&](const auto& key) { return one.quorum.has(key); });
  });
}

OperatorKeys Lineage::as_keys() const {
  OperatorKeys keys{quorum(handovers.size())};
  for (size_t made = handovers.size(); made-- > 0;) keys.former.push_back({handovers[made].version - 1, quorum(made)});
  return keys;
}

void write_approvals(Writer& out, std::span<const Approval> approvals) {
  write_list(out, approvals, [](Writer& to, const Approval& one) { to.raw(one.key).raw(one.signature); });
}

std::vector<Approval> read_approvals(Reader& in) {
  std::set<crypto::PublicKey> keys;
  auto approvals = read_list(in, kMaxApprovals, [&](Reader& from) {
    const Approval one{from.array<32>(), from.array<64>()};
    from.require(keys.insert(one.key).second);
    return one;
  });
  in.require(!approvals.empty());
  return approvals;
}

void write_lineage(Writer& out, const Lineage& lineage, uint64_t version) {
  const std::span made(lineage.handovers.begin(),
                       std::ranges::upper_bound(lineage.handovers, version, {}, &Handover::version));
  write_list(out, made, [&](Writer& to, const Handover& handover) {
    write_quorum(to.varint(handover.version), handover.quorum);
    if (handover.version < version) write_approvals(to.raw(handover.root), handover.approvals);
  });
  if (!made.empty()) write_quorum(out, lineage.founders);
}

Lineage read_lineage(Reader& in, uint64_t version) {
  Lineage lineage;
  uint64_t last = 0;
  lineage.handovers = read_list(in, kMaxHandovers, [&](Reader& from) {
    Handover handover{from.varint(version), read_quorum(from)};
    from.require(handover.version > std::exchange(last, handover.version));
    if (handover.version == version) return handover;
    handover.root = from.array<32>();
    handover.approvals = read_approvals(from);
    return handover;
  });
  if (!lineage.empty()) lineage.founders = read_quorum(in);
  return lineage;
}

Ballot Ballot::of(std::string_view mesh, uint64_t version, const crypto::Digest& root, const Lineage& lineage) {
  if (lineage.empty()) return {kRootPurpose, root};
  Writer out;
  write_lineage(out.text(mesh).varint(version).raw(root), lineage, version);
  return {kLineagePurpose, crypto::sha256(out.view())};
}

bool Ballot::is_signed_by_all(std::span<const Approval> approvals) const {
  return std::ranges::all_of(
      approvals, [this](const Approval& one) { return crypto::verify(one.key, purpose, digest, one.signature); });
}

}  // namespace relaymesh::network
