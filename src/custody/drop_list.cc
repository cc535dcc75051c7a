#include "custody/drop_list.h"

#include <boost/endian/conversion.hpp>

#include "base/codec_parts.h"

namespace relaymesh::custody {
namespace {

uint64_t drop_fingerprint(std::string_view id, const crypto::Digest& sha256) {
  using boost::endian::load_big_u32;
  return uint64_t{load_big_u32(crypto::sha256(as_bytes(id)).data())} << 32U | load_big_u32(sha256.data());
}

}  // namespace

DropList DropList::first(const std::vector<BatchInfo>& dropped, uint64_t until) {
  DropList list;
  list.version_ = 1;
  list.until_ = until;
  for (const BatchInfo& batch : dropped) list.add(batch);
  return list;
}

void DropList::add(const BatchInfo& batch) {
  if (!has_overflowed_) fingerprints_.insert(drop_fingerprint(batch.id, batch.sha256));
  has_overflowed_ |= fingerprints_.size() > kMostBatches;
  if (has_overflowed_) fingerprints_.clear();
}

DropList DropList::unless_lapsed(uint64_t forgotten) const {
  DropList list = has_lapsed(forgotten) ? DropList() : *this;
  list.version_ = version_;
  return list;
}

std::vector<std::string> DropList::prefixes_of(std::string_view id, uint64_t forgotten) const {
  if (has_overflowed_ && !has_lapsed(forgotten)) return {""};
  const uint64_t first = drop_fingerprint(id, {});
  std::vector<std::string> prefixes;
  for (auto next = fingerprints_.lower_bound(first), end = fingerprints_.upper_bound(first | UINT32_MAX); next != end;)
    prefixes.push_back(fmt::format("{:08x}", static_cast<uint32_t>(*next++)));
  return prefixes;
}

DropList DropList::with(const Fork& fork, const std::set<std::string>& resend, uint64_t forgotten) const {
  DropList next = unless_lapsed(forgotten);
  for (const Doubt& doubt : fork.in_doubt) {
    if ((doubt.can_resend || doubt.batch.details.stop_terms()) && resend.contains(doubt.batch.id)) continue;
    next.version_ = std::min(version_ + 1, kMaxSeq);
    next.until_ = std::max({next.until_, fork.in_doubt.back().batch.seq, fork.receiver_seq});
    next.add(doubt.batch);
  }
  return next;
}

void DropList::write(Writer& out) const {
  out.varint(version_).varint(until_).varint(has_overflowed_ ? 1 : 0);
  write_list(out, fingerprints_, [](Writer& item, uint64_t fingerprint) { item.fixed(fingerprint); });
}

DropList DropList::read(Reader& in) {
  DropList list;
  list.version_ = in.varint(kMaxSeq);
  list.until_ = in.varint(kMaxSeq);
  list.has_overflowed_ = in.varint(1) == 1;
  const auto fingerprints = read_list(in, kMostBatches, [](Reader& item) { return item.fixed<uint64_t>(); });
  list.fingerprints_.insert(fingerprints.begin(), fingerprints.end());
  return list;
}

}  // namespace relaymesh::custody
