#include "crypto/salted_aead.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

namespace relaymesh::crypto {
namespace {

constexpr size_t kTextBytes = 32;
constexpr size_t kSealedBytes = kTextBytes + SaltedAead::kOverheadBytes;

// A fork is a memory snapshot that is resumed twice.
TEST(SaltedAead, TwoCopiesOfOneProcessSealWithDifferentKeyStreams) {
  const SaltedAead cipher(Key{1});
  Random random = Random::from_system().fork();
  void* shared = mmap(nullptr, 2 * kSealedBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared, MAP_FAILED);
  const MutableBytes both(static_cast<uint8_t*>(shared), 2 * kSealedBytes);
  const Bytes zeros(kTextBytes);
  const pid_t child = fork();
  cipher.seal(7, std::array{ByteView(zeros)}, child == 0 ? both.first(kSealedBytes) : both.last(kSealedBytes), random);
  if (child == 0) _exit(0);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);

  EXPECT_NE(to_bytes(both.first(kTextBytes)), to_bytes(both.subspan(kSealedBytes, kTextBytes)));
  Bytes opened(kTextBytes);
  EXPECT_TRUE(cipher.open(7, both.first(kSealedBytes), opened));
  EXPECT_TRUE(cipher.open(7, both.last(kSealedBytes), opened));
  EXPECT_EQ(opened, zeros);
  EXPECT_FALSE(cipher.open(8, both.last(kSealedBytes), opened));
  both.back() ^= 1;
  EXPECT_FALSE(cipher.open(7, both.last(kSealedBytes), opened));
  munmap(shared, both.size());
}

}  // namespace
}  // namespace relaymesh::crypto
