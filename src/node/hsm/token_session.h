#pragma once

#include <p11-kit/p11-kit.h>
#include <p11-kit/uri.h>

#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "node/hsm/pin.h"

namespace relaymesh::node {

/// A PKCS #11 template that owns its values.
class Attributes {
 public:
  Attributes& bytes(CK_ATTRIBUTE_TYPE type, ByteView value);
  Attributes& number(CK_ATTRIBUTE_TYPE type, CK_ULONG value);
  Attributes& flags(std::initializer_list<CK_ATTRIBUTE_TYPE> types, bool value);
  /// Valid until the next change.
  std::vector<CK_ATTRIBUTE> list();

 private:
  std::vector<std::pair<CK_ATTRIBUTE_TYPE, Bytes>> values_;
};

/// A login to the one token that a `pkcs11:` URI names, through p11-kit. Every call blocks. A process has one login at
/// a time, so a second waits until the first is destroyed, on the thread that opened it.
class TokenSession {
 public:
  enum class Access : uint8_t { kRead, kWrite };

  static Result<std::shared_ptr<TokenSession>> open(const std::string& uri, Access access, Prompting prompting);
  TokenSession(const TokenSession&) = delete;
  TokenSession& operator=(const TokenSession&) = delete;
  ~TokenSession();

  /// The class, with the URI's label and id.
  [[nodiscard]] Attributes named(CK_OBJECT_CLASS kind) const;
  [[nodiscard]] Result<std::vector<CK_OBJECT_HANDLE>> find(CK_OBJECT_CLASS kind) const;
  [[nodiscard]] Result<Bytes> attribute(CK_OBJECT_HANDLE object, CK_ATTRIBUTE_TYPE type) const;
  /// Comes between the start of an operation and its data, since a key may want the PIN for each use.
  [[nodiscard]] Status authorise(CK_OBJECT_HANDLE key) const;
  /// "the token T", for a message.
  [[nodiscard]] std::string name() const { return fmt::format("the token {:?}", label_); }

  /// Calls one of the module's functions on this session. `doing` follows "cannot" in an error.
  template <typename Function, typename... Arguments>
  Status call(std::string_view doing, Function CK_FUNCTION_LIST::*function, Arguments... arguments) const {
    return check(doing, (module_->*function)(session_, arguments...));
  }

 private:
  TokenSession();
  Status parse(const std::string& uri);
  Status load_modules();
  Result<CK_FLAGS> find_token();
  Status log_in(CK_FLAGS flags, Prompting prompting);
  [[nodiscard]] Status check(std::string_view doing, CK_RV result) const;

  std::unique_lock<std::mutex> turn_;
  std::unique_ptr<P11KitUri, decltype(&p11_kit_uri_free)> uri_{p11_kit_uri_new(), p11_kit_uri_free};
  /// Each is initialised.
  std::vector<std::shared_ptr<CK_FUNCTION_LIST>> modules_;
  CK_FUNCTION_LIST* module_ = nullptr;
  CK_SLOT_ID slot_ = 0;
  CK_SESSION_HANDLE session_ = CK_INVALID_HANDLE;
  std::string label_;
  /// Empty if the token has its own keypad.
  std::string pin_;
};

}  // namespace relaymesh::node
