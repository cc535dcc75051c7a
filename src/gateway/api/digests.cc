#include "gateway/api/digests.h"

#include <openssl/evp.h>

#include <boost/algorithm/string.hpp>

#include "base/base64.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;

/// By its name in RFC 9530.
const EVP_MD* find_algorithm(std::string_view name) {
  if (name == "sha-256") return EVP_sha256();
  if (name == "sha-512") return EVP_sha512();
  if (name == "sha") return EVP_sha1();
  return name == "md5" ? EVP_md5() : nullptr;
}

tl::unexpected<custody::Refusal> refuse_uncheckable(std::string_view header) {
  return custody::refuse(Code::kInvalid,
                         "the digest in {} is malformed, or of a kind that is not checked here: send Batch-Sha256 in "
                         "hexadecimal, or Content-Digest: sha-256=:BASE64:",
                         header);
}

}  // namespace

custody::Outcome<StatedDigests> StatedDigests::parse(const io::HttpHeaders& headers) {
  StatedDigests digests;
  for (const auto& [name, value] : headers.fields) {
    if (io::names_digest(name)) RM_TRY(digests.add_header(name, value));
  }
  return digests;
}

custody::Outcome<void> StatedDigests::add_header(const std::string& name, const std::string& value) {
  const std::string header = boost::to_lower_copy(name);
  if (header == "batch-sha256") return add(name, "sha-256", from_hex(boost::to_lower_copy(value)));
  if (header == "content-md5") return add(name, "md5", from_base64(value));
  if (header != "content-digest" && header != "repr-digest" && header != "digest") return refuse_uncheckable(name);
  for (size_t start = 0, end = 0; end != std::string::npos; start = end + 1) {
    end = value.find(',', start);
    const std::string item = value.substr(start, end - start);
    const size_t equals = item.find('=');
    if (equals == std::string::npos) return refuse_uncheckable(name);
    RM_TRY(add(name, boost::to_lower_copy(boost::trim_copy(item.substr(0, equals))),
               from_base64(boost::trim_copy_if(item.substr(equals + 1), [](char c) { return c == ':' || c == ' '; }))));
  }
  return {};
}

custody::Outcome<void> StatedDigests::add(std::string_view header, const std::string& algorithm,
                                          const std::optional<Bytes>& stated) {
  const EVP_MD* kind = find_algorithm(algorithm);
  if (kind == nullptr || !stated || stated->size() != static_cast<size_t>(EVP_MD_get_size(kind))) {
    return refuse_uncheckable(header);
  }
  const auto agrees = [&](ByteView earlier) -> custody::Outcome<void> {
    if (std::ranges::equal(earlier, *stated)) return {};
    return custody::refuse(Code::kInvalid, "the headers state two different {} digests", algorithm);
  };
  if (algorithm == "sha-256") {
    if (sha256_) return agrees(*sha256_);
    std::ranges::copy(*stated, sha256_.emplace().begin());
    return {};
  }
  if (const auto earlier = std::ranges::find(others_, algorithm, &Other::algorithm); earlier != others_.end()) {
    return agrees(earlier->stated);
  }
  const std::shared_ptr<EVP_MD_CTX> state(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (!state || EVP_DigestInit_ex(state.get(), kind, nullptr) != 1) return refuse_uncheckable(header);
  others_.push_back({algorithm, *stated, state});
  return {};
}

void StatedDigests::update(ByteView bytes) const {
  for (const Other& other : others_) RM_CHECK(EVP_DigestUpdate(other.state.get(), bytes.data(), bytes.size()) == 1);
}

custody::Outcome<void> StatedDigests::check() const {
  for (const Other& other : others_) {
    Bytes actual(other.stated.size());
    RM_CHECK(EVP_DigestFinal_ex(other.state.get(), actual.data(), nullptr) == 1);
    if (actual != other.stated) {
      return custody::refuse(Code::kInvalid,
                             "the body does not have the {} that its headers state: nothing is delivered",
                             other.algorithm);
    }
  }
  return {};
}

}  // namespace relaymesh::gateway
