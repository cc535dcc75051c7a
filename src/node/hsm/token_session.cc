#include "node/hsm/token_session.h"

#include <openssl/crypto.h>

#include <array>

namespace relaymesh::node {
namespace {

constexpr size_t kMostSlots = 4096;
constexpr size_t kMostObjects = 16;

std::mutex& logins() {
  static std::mutex mutex;
  return mutex;
}

std::string take_text(char* allocated) {
  const std::unique_ptr<char, decltype(&std::free)> owned(allocated, std::free);
  return owned ? owned.get() : "";
}

std::vector<CK_SLOT_ID> slots_with_tokens(CK_FUNCTION_LIST& module) {
  CK_ULONG count = 0;
  if (module.C_GetSlotList(CK_TRUE, nullptr, &count) != CKR_OK || count > kMostSlots) return {};
  std::vector<CK_SLOT_ID> slots(count);
  slots.resize(module.C_GetSlotList(CK_TRUE, slots.data(), &count) == CKR_OK ? count : 0);
  return slots;
}

}  // namespace

Attributes& Attributes::bytes(CK_ATTRIBUTE_TYPE type, ByteView value) {
  values_.emplace_back(type, to_bytes(value));
  return *this;
}

Attributes& Attributes::number(CK_ATTRIBUTE_TYPE type, CK_ULONG value) {
  return bytes(type, {reinterpret_cast<const uint8_t*>(&value), sizeof value});
}

Attributes& Attributes::flags(std::initializer_list<CK_ATTRIBUTE_TYPE> types, bool value) {
  for (const CK_ATTRIBUTE_TYPE type : types) bytes(type, std::array{static_cast<CK_BBOOL>(value)});
  return *this;
}

std::vector<CK_ATTRIBUTE> Attributes::list() {
  std::vector<CK_ATTRIBUTE> list;
  list.reserve(values_.size());
  for (auto& [type, value] : values_) list.push_back({type, value.data(), value.size()});
  return list;
}

TokenSession::TokenSession() : turn_(logins()) {}

TokenSession::~TokenSession() {
  OPENSSL_cleanse(pin_.data(), pin_.size());
  if (session_ != CK_INVALID_HANDLE) module_->C_CloseSession(session_);
}

Result<std::shared_ptr<TokenSession>> TokenSession::open(const std::string& uri, Access access, Prompting prompting) {
  std::shared_ptr<TokenSession> made(new TokenSession);
  RM_TRY(made->parse(uri));
  RM_TRY(made->load_modules());
  RM_ASSIGN(const CK_FLAGS flags, made->find_token());
  const CK_FLAGS mode = CKF_SERIAL_SESSION | (access == Access::kWrite ? CKF_RW_SESSION : 0);
  RM_TRY(made->check("open a session",
                     made->module_->C_OpenSession(made->slot_, mode, nullptr, nullptr, &made->session_)));
  RM_TRY(made->log_in(flags, prompting));
  return made;
}

// No error quotes the URI, which may have a PIN.
Status TokenSession::parse(const std::string& uri) {
  if (p11_kit_uri_parse(uri.c_str(), P11_KIT_URI_FOR_ANY, uri_.get()) != P11_KIT_URI_OK ||
      p11_kit_uri_any_unrecognized(uri_.get()) != 0 ||
      (p11_kit_uri_get_attribute(uri_.get(), CKA_LABEL) == nullptr &&
       p11_kit_uri_get_attribute(uri_.get(), CKA_ID) == nullptr)) {
    return fail("a key's URI is written as pkcs11:token=LABEL;object=NAME?pin-source=FILE, in quotes for a shell");
  }
  if (p11_kit_uri_get_pin_value(uri_.get()) != nullptr)
    return fail("others could read a PIN that is in the URI: put it in a file, and write ?pin-source=FILE");
  return {};
}

Status TokenSession::load_modules() {
  p11_kit_be_quiet();
  if (const char* path = p11_kit_uri_get_module_path(uri_.get())) {
    CK_FUNCTION_LIST* module = p11_kit_module_load(path, 0);
    if (module == nullptr) return fail("cannot load the PKCS #11 module {}", path);
    const std::shared_ptr<CK_FUNCTION_LIST> loaded(module, p11_kit_module_release);
    const CK_RV started = p11_kit_module_initialize(module);
    if (started != CKR_OK) return fail("cannot start the PKCS #11 module {}: {}", path, p11_kit_strerror(started));
    modules_.emplace_back(module, [loaded](CK_FUNCTION_LIST* one) { p11_kit_module_finalize(one); });
    return {};
  }
  CK_FUNCTION_LIST** list = p11_kit_modules_load_and_initialize(0);
  if (list == nullptr) return fail("p11-kit cannot start its modules: see `p11-kit list-modules`");
  const std::shared_ptr<CK_FUNCTION_LIST*> all(list, p11_kit_modules_finalize_and_release);
  const char* wanted = p11_kit_uri_get_module_name(uri_.get());
  for (; *list != nullptr; ++list) {
    if (wanted == nullptr || take_text(p11_kit_module_get_name(*list)) == wanted) modules_.emplace_back(all, *list);
  }
  return {};
}

Result<CK_FLAGS> TokenSession::find_token() {
  CK_FLAGS flags = 0;
  const CK_SLOT_ID wanted_slot = p11_kit_uri_get_slot_id(uri_.get());
  for (const auto& module : modules_) {
    for (const CK_SLOT_ID slot : slots_with_tokens(*module)) {
      CK_TOKEN_INFO token{};
      if (module->C_GetTokenInfo(slot, &token) != CKR_OK || (token.flags & CKF_USER_PIN_INITIALIZED) == 0 ||
          p11_kit_uri_match_token_info(uri_.get(), &token) == 0 ||
          (wanted_slot != ~CK_SLOT_ID{0} && wanted_slot != slot)) {
        continue;
      }
      // Trying the PIN on each could lock the others.
      if (module_ != nullptr)
        return fail("the URI fits more than one token: name one with token=LABEL or serial=NUMBER");
      std::tie(module_, slot_, flags) = std::tuple(module.get(), slot, token.flags);
      label_ = take_text(p11_kit_space_strdup(token.label, sizeof token.label));
    }
  }
  if (module_ != nullptr) return flags;
  const CK_TOKEN_INFO* wanted = p11_kit_uri_get_token_info(uri_.get());
  return fail(
      "the token {:?} is absent, or this user may not reach it: `p11-kit list-modules` lists those that are there",
      take_text(p11_kit_space_strdup(wanted->label, sizeof wanted->label)));
}

Status TokenSession::log_in(CK_FLAGS flags, Prompting prompting) {
  if ((flags & CKF_USER_PIN_LOCKED) != 0) return fail("{} is locked: its security officer must set a new PIN", name());
  const char* source = p11_kit_uri_get_pin_source(uri_.get());
  if ((flags & CKF_PROTECTED_AUTHENTICATION_PATH) != 0 && source == nullptr)
    return call("log in", &CK_FUNCTION_LIST::C_Login, CKU_USER, nullptr, 0UL);
  RM_ASSIGN(Pin pin, read_pin(source, label_, prompting));
  // A service that is started again and again with a wrong PIN would lock it.
  if ((flags & CKF_USER_PIN_FINAL_TRY) != 0 && !pin.was_typed)
    return fail("one more wrong PIN would lock {}: log in to it once by hand", name());
  const CK_RV result =
      module_->C_Login(session_, CKU_USER, reinterpret_cast<CK_UTF8CHAR*>(pin.text.data()), pin.text.size());
  pin_ = pin.text;
  OPENSSL_cleanse(pin.text.data(), pin.text.size());
  return result == CKR_USER_ALREADY_LOGGED_IN ? Status() : check("log in", result);
}

Status TokenSession::authorise(CK_OBJECT_HANDLE key) const {
  if (attribute(key, CKA_ALWAYS_AUTHENTICATE).value_or(Bytes()) != Bytes{CK_TRUE}) return {};
  auto* pin = pin_.empty() ? nullptr : reinterpret_cast<CK_UTF8CHAR*>(const_cast<char*>(pin_.data()));
  return call("log in", &CK_FUNCTION_LIST::C_Login, CKU_CONTEXT_SPECIFIC, pin, pin_.size());
}

Status TokenSession::check(std::string_view doing, CK_RV result) const {
  if (result == CKR_OK) return {};
  return fail("cannot {} with {}: {}", doing, name(), p11_kit_strerror(result));
}

Attributes TokenSession::named(CK_OBJECT_CLASS kind) const {
  Attributes attributes;
  attributes.number(CKA_CLASS, kind).flags({CKA_TOKEN}, true);
  for (const CK_ATTRIBUTE_TYPE type : {CKA_LABEL, CKA_ID}) {
    const CK_ATTRIBUTE* given = p11_kit_uri_get_attribute(uri_.get(), type);
    if (given == nullptr) continue;
    // Data has no id.
    attributes.bytes(kind == CKO_DATA ? CKA_LABEL : type,
                     {static_cast<const uint8_t*>(given->pValue), given->ulValueLen});
    if (kind == CKO_DATA) break;
  }
  return attributes;
}

Result<std::vector<CK_OBJECT_HANDLE>> TokenSession::find(CK_OBJECT_CLASS kind) const {
  Attributes wanted = named(kind);
  std::vector<CK_ATTRIBUTE> list = wanted.list();
  RM_TRY(call("search", &CK_FUNCTION_LIST::C_FindObjectsInit, list.data(), list.size()));
  std::vector<CK_OBJECT_HANDLE> objects(kMostObjects);
  CK_ULONG count = 0;
  RM_TRY(call("search", &CK_FUNCTION_LIST::C_FindObjects, objects.data(), objects.size(), &count));
  RM_TRY(call("search", &CK_FUNCTION_LIST::C_FindObjectsFinal));
  objects.resize(count);
  return objects;
}

Result<Bytes> TokenSession::attribute(CK_OBJECT_HANDLE object, CK_ATTRIBUTE_TYPE type) const {
  CK_ATTRIBUTE asked{type, nullptr, 0};
  RM_TRY(call("read an object", &CK_FUNCTION_LIST::C_GetAttributeValue, object, &asked, 1UL));
  Bytes value(asked.ulValueLen);
  asked.pValue = value.data();
  RM_TRY(call("read an object", &CK_FUNCTION_LIST::C_GetAttributeValue, object, &asked, 1UL));
  return value;
}

}  // namespace relaymesh::node
