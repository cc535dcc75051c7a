#pragma once

#include <filesystem>
#include <variant>

#include "crypto/identity.h"
#include "node/hsm/pin.h"

// Keys that a `pkcs11:` URI names. docs/banks/hsm.md says what each puts on the token. Every call blocks.

namespace relaymesh::node {

inline bool is_token_uri(const std::filesystem::path& place) { return place.native().starts_with("pkcs11:"); }

/// An operator's key, which is made on the token and never leaves it.
Result<crypto::PublicKey> make_signing_key(const std::string& uri);
/// It stays logged in for as long as the signer lasts.
Result<crypto::Signer> open_signing_key(const std::string& uri);

/// The text of a key file, which the token keeps encrypted under a key that never leaves it. From then on, the process
/// dumps no core.
Result<std::string> unwrap_keys(const std::string& uri, Prompting prompting = Prompting::kAllowed);
/// `change` is given the text, which is empty if there is none yet, and returns the new one.
Status change_wrapped_keys(const std::string& uri,
                           const std::function<Result<std::string>(const std::string&)>& change);

/// With one login: the public half of a signing key, or else the unwrapped text.
Result<std::variant<crypto::PublicKey, std::string>> read_either_key(const std::string& uri);

/// What a TLS key's setting stands for, if it is a URI. Empty for a file, which OpenSSL and libcurl read themselves.
inline Result<std::string> unwrap_if_uri(const std::filesystem::path& place) {
  return is_token_uri(place) ? unwrap_keys(place) : std::string();
}

}  // namespace relaymesh::node
