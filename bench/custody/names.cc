// Writes one gateway's store as a session of so many empty, collected batches would have left it. Both gateways of the
// session get the same chain. bench/gateway/names.py runs them.
//
//   bench_names STORE_FOLDER sender|receiver NAMES FROM FROM_KEY_FILE TO TO_KEY_FILE

#include "custody/books.h"
#include "custody/recovery/packer.h"
#include "node/key_file.h"

namespace relaymesh::custody {
namespace {

/// As at 10,000 batches a second.
constexpr uint64_t kBatchesForEachHead = 150;

struct Bank {
  std::string name;
  crypto::Identity key;
};

Status write_store(store::Disk& disk, Side side, uint64_t names, const Bank& from, const Bank& to) {
  Packer packer(disk, [](uint64_t) { return Status(); });
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load(disk, packer.segments()));
  books->set_owner((side == Side::kOutbox ? from : to).name);
  Book& book = books->book({side, (side == Side::kOutbox ? to : from).name});
  const auto sign = [&](StatementKind claim) {
    return Statement{claim, from.name, to.name, book.chain().end().head()}.sign(
        (claim == StatementKind::kSent ? from : to).key, {}, WallTime());
  };
  const crypto::Digest empty = crypto::sha256({});
  for (uint64_t seq = 1; seq <= names; ++seq) {
    book.append({.id = fmt::format("old-payment-{:010}", seq), .sha256 = empty}, nullptr);
    if (seq % kBatchesForEachHead != 0 && seq != names) continue;
    book.add_head({seq, sign(StatementKind::kStored), sign(StatementKind::kSent)});
    book.collect(seq, {});
    book.expire(seq);
    if (seq - book.chain().archived() > 2 * kMostSlicePages * kMostPageEntries) RM_TRY(packer.archive(book, seq - 1));
    books->take_changes();
  }
  if (side == Side::kOutbox) books->outbox(to.name).set_mark({names, sign(StatementKind::kCollected)});
  RM_TRY(packer.sync());
  RM_TRY(store::Journal::create(disk, books->snapshot()));
  return {};
}

Status run(const std::vector<std::string>& words) {
  if (words.size() != 7)
    return fail("usage: bench_names STORE_FOLDER sender|receiver NAMES FROM FROM_KEY_FILE TO TO_KEY_FILE");
  RM_ASSIGN(const store::DiskPtr disk, store::open_directory(words[0]));
  RM_ASSIGN(const auto from_keys, node::read_private_keys(words[4]));
  RM_ASSIGN(const auto to_keys, node::read_private_keys(words[6]));
  return write_store(*disk, words[1] == "sender" ? Side::kOutbox : Side::kInbox, std::stoull(words[2]),
                     {words[3], from_keys.front()}, {words[5], to_keys.front()});
}

}  // namespace
}  // namespace relaymesh::custody

int main(int argc, char** argv) {
  const relaymesh::Status written = relaymesh::custody::run({argv + 1, argv + argc});
  if (!written) fmt::print(stderr, "{}\n", written.error().message);
  return written ? 0 : 1;
}
