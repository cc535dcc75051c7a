#include "node/hsm/pin.h"

#include <fcntl.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/files.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostPinBytes = 1024;

// OpenSSL's own prompt comes before it turns the echo off, and so shows a PIN that is pasted at once.
Result<Pin> ask(std::string_view token) {
  char* typed = ::getpass(fmt::format("PIN of the token {:?}: ", token).c_str());
  if (typed == nullptr || *typed == '\0') return fail("no PIN was given");
  Pin pin{typed, true};
  OPENSSL_cleanse(typed, pin.text.size());
  return pin;
}

}  // namespace

Result<Pin> read_pin(const char* source, std::string_view token, Prompting prompting) {
  if (source == nullptr) source = std::getenv("RELAYMESH_PIN_FILE");
  if (source == nullptr) {
    if (prompting == Prompting::kAllowed && Descriptor(::open("/dev/tty", O_RDWR | O_CLOEXEC)).valid())
      return ask(token);
    return fail("the token {:?} needs a PIN: add ?pin-source=FILE to the URI, or set RELAYMESH_PIN_FILE", token);
  }
  std::string_view path = source;
  if (path.starts_with("file:")) path.remove_prefix(5);
  RM_ASSIGN(const std::vector<std::string> lines, read_lines(path, kMostPinBytes));
  if (lines.empty() || lines.front().empty()) return fail("{} must have the PIN on its first line", path);
  return Pin{lines.front()};
}

}  // namespace relaymesh::node
