#include "group/network/group_proof_file.h"

#include "base/codec.h"
#include "base/files.h"
#include "node/background_writer.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostFileBytes = 16 << 20;

}  // namespace

std::shared_ptr<io::GroupProofs> open_group_proofs(Runtime& runtime, const std::filesystem::path& data_dir) {
  const std::filesystem::path path = data_dir / "group-proofs";
  auto proofs = std::make_shared<io::GroupProofs>();
  const Bytes stored = read_file(path, kMostFileBytes).value_or(Bytes());
  for (Reader in(stored);;) {
    const auto key = in.array<sizeof(crypto::PublicKey)>();
    const auto signature = in.array<sizeof(crypto::Signature)>();
    if (!in.ok()) break;
    proofs->by_key[key] = signature;
  }
  proofs->on_added = [&by_key = proofs->by_key, path, writer = std::make_shared<BackgroundWriter>(runtime)] {
    Writer out;
    for (const auto& [key, signature] : by_key) out.raw(key).raw(signature);
    writer->write(path, Buffer::copy_of(out.view()));
  };
  return proofs;
}

}  // namespace relaymesh::node
