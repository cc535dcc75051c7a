#include "custody/signed_head.h"

#include "base/codec.h"

namespace relaymesh::custody {
namespace {

constexpr std::string_view kPurpose = "relaymesh head 1";

Bytes statement(const Head& head) {
  return Writer().text(head.from).text(head.to).varint(head.seq).raw(head.chain).take();
}

}  // namespace

crypto::Signature Head::sign(const crypto::Identity& key) const { return key.sign(kPurpose, statement(*this)); }

bool Head::signed_by(const network::Enrolment& receiver, const crypto::Signature& signature) const {
  const Bytes message = statement(*this);
  const auto signed_it = [&](const crypto::PublicKey& key) {
    return crypto::verify(key, kPurpose, message, signature);
  };
  return std::ranges::any_of(receiver.keys, signed_it) || std::ranges::any_of(receiver.former_keys, signed_it);
}

}  // namespace relaymesh::custody
