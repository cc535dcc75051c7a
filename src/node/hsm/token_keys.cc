#include "node/hsm/token_keys.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include "base/codec.h"
#include "node/hsm/token_session.h"

namespace relaymesh::node {
namespace {

using Access = TokenSession::Access;
using Functions = CK_FUNCTION_LIST;
using Nonce = std::array<uint8_t, 12>;

/// The object identifier 1.3.101.112, in DER.
constexpr std::array<uint8_t, 5> kEd25519{0x06, 0x03, 0x2b, 0x65, 0x70};
constexpr std::string_view kWrappedMagic = "RMKEY\x01";
constexpr size_t kTagBytes = 16;
constexpr size_t kWrappingKeyBytes = 32;

Result<std::optional<CK_OBJECT_HANDLE>> find_one(const TokenSession& session, CK_OBJECT_CLASS kind) {
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> objects, session.find(kind));
  if (objects.size() > 1) return fail("{} has several keys of that name: add id= to the URI", session.name());
  return objects.empty() ? std::nullopt : std::optional(objects.front());
}

Result<crypto::PublicKey> public_half(const TokenSession& session) {
  RM_ASSIGN(const auto object, find_one(session, CKO_PUBLIC_KEY));
  if (!object) return fail("{} lacks the public half of that key", session.name());
  const Bytes point = session.attribute(*object, CKA_EC_POINT).value_or(Bytes());
  // Some tokens give the bare point, and others an octet string in DER.
  Reader in(point);
  if (point.size() == sizeof(crypto::PublicKey) + 2) in.raw(2);
  const auto key = in.array<sizeof(crypto::PublicKey)>();
  if (!in.finished()) return fail("that key on {} is not an Ed25519 key", session.name());
  return key;
}

/// A data object: the magic, a number that rises with each change, the nonce, and the sealed text.
struct Wrapped {
  uint64_t number = 0;
  Nonce nonce{};
  Bytes sealed;
};

/// A change that was cut short leaves two.
Result<Wrapped> newest_wrapped(const TokenSession& session) {
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> objects, session.find(CKO_DATA));
  Wrapped newest;
  for (const CK_OBJECT_HANDLE object : objects) {
    RM_ASSIGN(const Bytes value, session.attribute(object, CKA_VALUE));
    Reader in(value);
    in.require(as_text(in.raw(kWrappedMagic.size())) == kWrappedMagic);
    Wrapped one{in.varint(), in.array<sizeof(Nonce)>(), to_bytes(in.rest())};
    if (!in.ok()) return fail("{} has another program's data under that name", session.name());
    if (one.number > newest.number) newest = std::move(one);
  }
  return newest;
}

enum class Way : uint8_t { kWrap, kUnwrap };

/// A token may choose the nonce itself, and then writes it back.
Result<Bytes> run_gcm(const TokenSession& session, Way way, CK_OBJECT_HANDLE key, Nonce& nonce, ByteView input) {
  CK_GCM_PARAMS parameters{nonce.data(), nonce.size(), 8 * nonce.size(), nullptr, 0, 8 * kTagBytes};
  CK_MECHANISM mechanism{CKM_AES_GCM, &parameters, sizeof parameters};
  const bool wraps = way == Way::kWrap;
  const std::string_view doing = wraps ? "wrap the key" : "unwrap the key";
  RM_TRY(session.call(doing, wraps ? &Functions::C_EncryptInit : &Functions::C_DecryptInit, &mechanism, key));
  Bytes output(input.size() + kTagBytes);
  CK_ULONG size = output.size();
  RM_TRY(session.call(doing, wraps ? &Functions::C_Encrypt : &Functions::C_Decrypt, const_cast<uint8_t*>(input.data()),
                      input.size(), output.data(), &size));
  output.resize(size);
  return output;
}

/// Commands that first store a key at the same moment each make an AES key. The tag tells which one was used.
Result<std::string> unwrap(const TokenSession& session, Wrapped wrapped) {
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> keys, session.find(CKO_SECRET_KEY));
  if (keys.empty() || wrapped.number == 0) {
    return fail("{} has no wrapped key of that name; `relaymesh key new --wrapped` and `relaymesh key import` make one",
                session.name());
  }
  const rlimit none{};
  ::setrlimit(RLIMIT_CORE, &none);
  // That limit does not hold where cores are piped to a program.
  ::prctl(PR_SET_DUMPABLE, 0);
  Result<Bytes> text;
  for (const CK_OBJECT_HANDLE key : keys) {
    text = run_gcm(session, Way::kUnwrap, key, wrapped.nonce, wrapped.sealed);
    if (text) break;
  }
  return text.map([](const Bytes& bytes) { return std::string(as_text(bytes)); });
}

Attributes unextractable(const TokenSession& session, CK_OBJECT_CLASS kind) {
  return session.named(kind).flags({CKA_PRIVATE, CKA_SENSITIVE}, true).flags({CKA_EXTRACTABLE}, false);
}

Result<CK_OBJECT_HANDLE> wrapping_key(const TokenSession& session) {
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> found, session.find(CKO_SECRET_KEY));
  if (!found.empty()) return found.front();
  Attributes wanted = unextractable(session, CKO_SECRET_KEY);
  wanted.number(CKA_VALUE_LEN, kWrappingKeyBytes)
      .flags({CKA_ENCRYPT, CKA_DECRYPT}, true)
      .flags({CKA_WRAP, CKA_UNWRAP}, false);
  std::vector<CK_ATTRIBUTE> list = wanted.list();
  CK_MECHANISM mechanism{CKM_AES_KEY_GEN};
  CK_OBJECT_HANDLE key = CK_INVALID_HANDLE;
  RM_TRY(session.call("make an AES key", &Functions::C_GenerateKey, &mechanism, list.data(), list.size(), &key));
  return key;
}

Status check_has_none(const TokenSession& session, CK_OBJECT_CLASS kind) {
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> objects, session.find(kind));
  if (objects.empty()) return {};
  return fail("{} already has a key of that name: give the new one another object=", session.name());
}

}  // namespace

Result<crypto::PublicKey> make_signing_key(const std::string& uri) {
  RM_ASSIGN(const auto session, TokenSession::open(uri, Access::kWrite, Prompting::kAllowed));
  for (const CK_OBJECT_CLASS kind : {CKO_PRIVATE_KEY, CKO_PUBLIC_KEY, CKO_SECRET_KEY})
    RM_TRY(check_has_none(*session, kind));
  Attributes shown = session->named(CKO_PUBLIC_KEY).bytes(CKA_EC_PARAMS, kEd25519).flags({CKA_VERIFY}, true);
  Attributes hidden = unextractable(*session, CKO_PRIVATE_KEY).flags({CKA_SIGN}, true);
  std::vector<CK_ATTRIBUTE> shown_list = shown.list();
  std::vector<CK_ATTRIBUTE> hidden_list = hidden.list();
  CK_MECHANISM mechanism{CKM_EC_EDWARDS_KEY_PAIR_GEN};
  CK_OBJECT_HANDLE public_key = CK_INVALID_HANDLE;
  CK_OBJECT_HANDLE private_key = CK_INVALID_HANDLE;
  RM_TRY(session->call("make an Ed25519 key", &Functions::C_GenerateKeyPair, &mechanism, shown_list.data(),
                       shown_list.size(), hidden_list.data(), hidden_list.size(), &public_key, &private_key));
  Result<crypto::PublicKey> made = public_half(*session);
  if (made) return made;
  // Another command may have made a key of that name meanwhile, and reported it.
  for (const CK_OBJECT_HANDLE object : {public_key, private_key})
    RM_TRY(session->call("remove the new key", &Functions::C_DestroyObject, object));
  return made;
}

Result<crypto::Signer> open_signing_key(const std::string& uri) {
  RM_ASSIGN(const auto session, TokenSession::open(uri, Access::kRead, Prompting::kAllowed));
  RM_ASSIGN(const auto key, find_one(*session, CKO_PRIVATE_KEY));
  if (!key) return fail("{} has no signing key of that name; `relaymesh key new` makes one", session->name());
  RM_ASSIGN(const crypto::PublicKey public_key, public_half(*session));
  return crypto::Signer(public_key, [session, key = *key](ByteView bytes) -> Result<crypto::Signature> {
    CK_MECHANISM mechanism{CKM_EDDSA};
    RM_TRY(session->call("sign", &Functions::C_SignInit, &mechanism, key));
    RM_TRY(session->authorise(key));
    crypto::Signature signature{};
    CK_ULONG size = signature.size();
    RM_TRY(session->call("sign", &Functions::C_Sign, const_cast<uint8_t*>(bytes.data()), bytes.size(), signature.data(),
                         &size));
    return signature;
  });
}

Result<std::string> unwrap_keys(const std::string& uri, Prompting prompting) {
  RM_ASSIGN(const auto session, TokenSession::open(uri, Access::kRead, prompting));
  RM_ASSIGN(Wrapped wrapped, newest_wrapped(*session));
  return unwrap(*session, std::move(wrapped));
}

Result<std::variant<crypto::PublicKey, std::string>> read_either_key(const std::string& uri) {
  RM_ASSIGN(const auto session, TokenSession::open(uri, Access::kRead, Prompting::kAllowed));
  RM_ASSIGN(Wrapped wrapped, newest_wrapped(*session));
  if (wrapped.number > 0) return unwrap(*session, std::move(wrapped));
  RM_ASSIGN(const auto key, find_one(*session, CKO_PRIVATE_KEY));
  if (!key) return fail("{} has no key of that name; `relaymesh key new` makes one", session->name());
  return public_half(*session);
}

Status change_wrapped_keys(const std::string& uri,
                           const std::function<Result<std::string>(const std::string&)>& change) {
  RM_ASSIGN(const auto session, TokenSession::open(uri, Access::kWrite, Prompting::kAllowed));
  RM_TRY(check_has_none(*session, CKO_PRIVATE_KEY));
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> old_objects, session->find(CKO_DATA));
  RM_ASSIGN(const Wrapped old, newest_wrapped(*session));
  RM_ASSIGN(const std::string text, (old.number > 0 ? unwrap(*session, old) : std::string()).and_then(change));
  RM_ASSIGN(const CK_OBJECT_HANDLE key, wrapping_key(*session));
  Wrapped next{old.number + 1, Random::from_system().array<sizeof(Nonce)>()};
  RM_ASSIGN(next.sealed, run_gcm(*session, Way::kWrap, key, next.nonce, as_bytes(text)));
  RM_ASSIGN(const std::string read_back, unwrap(*session, next));
  if (read_back != text) return fail("{} does not unwrap what it has wrapped", session->name());

  Attributes data = session->named(CKO_DATA).flags({CKA_PRIVATE}, true);
  data.bytes(CKA_VALUE,
             Writer().raw(as_bytes(kWrappedMagic)).varint(next.number).raw(next.nonce).raw(next.sealed).view());
  std::vector<CK_ATTRIBUTE> list = data.list();
  CK_OBJECT_HANDLE made = CK_INVALID_HANDLE;
  RM_TRY(session->call("store the key", &Functions::C_CreateObject, list.data(), list.size(), &made));
  // A token has no lock. Of two changes at once, at least one sees the other's object, and gives way.
  RM_ASSIGN(const std::vector<CK_OBJECT_HANDLE> objects, session->find(CKO_DATA));
  const auto is_known = [&](CK_OBJECT_HANDLE one) { return one == made || std::ranges::count(old_objects, one) > 0; };
  const bool is_alone = std::ranges::all_of(objects, is_known);
  for (const CK_OBJECT_HANDLE object : is_alone ? old_objects : std::vector{made})
    RM_TRY(session->call("remove the old key", &Functions::C_DestroyObject, object));
  if (!is_alone) return fail("another command has changed that key on {} meanwhile; try again", session->name());
  return {};
}

}  // namespace relaymesh::node
