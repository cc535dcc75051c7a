// A file that is written while it is read for sending.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>
#include <future>

#include "bank/fake_gateway.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

TEST(ChangingFile, AStoreThroughAMappingLeavesTheUploadWithADigestThatTheGatewayRefuses) {
  const ScratchFolder folder;
  const auto path = folder.path() / "ledger";
  std::ofstream(path) << "000";
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  auto* mapped = static_cast<char*>(::mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  ASSERT_NE(mapped, MAP_FAILED);
  mapped[0] = '1';
  const Submission submission{.id = "ledger", .file = path, .content = hash_file(path).value()};
  mapped[2] = '2';
  ::munmap(mapped, 3);

  FakeGateway gateway;
  std::promise<std::string> stated;
  gateway.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    stated.set_value(std::string(request.headers.find("Batch-Sha256").value_or("")));
  };
  EXPECT_FALSE(gateway.client().submit("peer", {&submission, 1}).stop);
  // If the page was written out in between, the second store shows in the file's time, and no upload ends.
  if (gateway.outbox.empty()) return;
  EXPECT_EQ(stated.get_future().get(), to_hex(crypto::sha256(as_bytes("100"))));
}

TEST(ChangingFile, AFileThatIsHashedOnTheWayIsNotDeliveredAfterAStoreThroughAMapping) {
  const ScratchFolder folder;
  const auto path = folder.path() / "ledger";
  std::ofstream(path) << "000";
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  auto* mapped = static_cast<char*>(::mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  ASSERT_NE(mapped, MAP_FAILED);
  mapped[0] = '1';
  const Submission submission{.id = "ledger", .file = path, .content = skim_file(path).value()};
  mapped[2] = '2';
  ::munmap(mapped, 3);

  FakeGateway gateway;
  const Submitted done = gateway.client().submit("peer", {&submission, 1});
  ASSERT_FALSE(done.stop);
  EXPECT_THAT(done.stop.error().message, ::testing::HasSubstr("changed while it was being sent"));
  EXPECT_EQ(done.unsure, 0);
  EXPECT_THAT(gateway.outbox, ::testing::IsEmpty());
}

TEST(ChangingFile, AWriteThatIsUnderWayIsWaitedFor) {
  constexpr size_t kHalf = 4 * 1024 * 1024;
  const ScratchFolder folder;
  struct statfs system {};
  ASSERT_EQ(::statfs(folder.path().c_str(), &system), 0);
  if (system.f_type != EXT4_SUPER_MAGIC && system.f_type != TMPFS_MAGIC) GTEST_SKIP() << "it needs ext4 or tmpfs";
  Descriptor faults(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC)));
  if (!faults.valid()) GTEST_SKIP() << "only userfaultfd can hold a write half way";

  const auto path = folder.path() / "ledger";
  std::ofstream(path) << std::string(2 * kHalf, 'o');
  auto* source =
      static_cast<char*>(::mmap(nullptr, 2 * kHalf, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_NE(source, MAP_FAILED);
  uffdio_api api{.api = UFFD_API};
  uffdio_register second_half{.range = {reinterpret_cast<uintptr_t>(source + kHalf), kHalf},
                              .mode = UFFDIO_REGISTER_MODE_MISSING};
  ASSERT_EQ(::ioctl(faults.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(::ioctl(faults.get(), UFFDIO_REGISTER, &second_half), 0);
  std::fill_n(source, kHalf, 'n');

  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  auto writing =
      std::async(std::launch::async, [&] { return ::syscall(SYS_pwrite64, file.get(), source, 2 * kHalf, 0); });
  uffd_msg fault{};
  EXPECT_EQ(::read(faults.get(), &fault, sizeof(fault)), sizeof(fault));
  auto hashing = std::async(std::launch::async, [&] { return hash_file(path); });
  // Long enough for a reader that does not wait to finish.
  hashing.wait_for(300ms);
  faults = Descriptor();
  EXPECT_EQ(writing.get(), 2 * kHalf);
  EXPECT_EQ(hashing.get().value().sha256, hash_file(path).value().sha256);
  ::munmap(source, 2 * kHalf);
}

}  // namespace
}  // namespace relaymesh::bank
