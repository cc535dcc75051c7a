// Turns of events that the hot folders meet too rarely for a random test to find them.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "bank/client/file_names.h"
#include "bank/dispatcher_fixture.h"
#include "bank/folder_contents.h"
#include "bank/folders/collector.h"
#include "bank/folders/drop_folder.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum SendRule::Kind;

class RareInOutbox : public ::testing::Test {
 protected:
  RareInOutbox() { fs::create_directory(outbox_); }

  DropFolder with(SendRule rule) {
    return {outbox_, {[rule](const std::string&) { return rule; }}};
  }
  void write(const std::string& name) { std::ofstream(outbox_ / name) << "bytes"; }

  ScratchFolder scratch_;
  fs::path outbox_ = scratch_.path() / "outbox";
  Instant now_;
};

TEST_F(RareInOutbox, AMarkedFileWaitsWhileItIsOpenForWriting) {
  DropFolder folder = with({kMarker});
  std::ofstream writer(outbox_ / "a");
  write("a.ready");
  EXPECT_THAT(folder.ready(now_).value(), IsEmpty());
  writer.close();
  EXPECT_THAT(folder.ready(now_).value(), ElementsAre("a"));
}

TEST_F(RareInOutbox, AMarkerStaysUntilItsFileHasMoved) {
  DropFolder folder = with({kMarker});
  for (const char* name : {"a", "a.ready"}) write(name);
  ASSERT_THAT(folder.ready(now_).value(), ElementsAre("a"));
  EXPECT_FALSE(folder.take("a", scratch_.path() / "gone" / "a", scratch_.path() / "checksum"));
  EXPECT_THAT(folder.ready(now_).value(), ElementsAre("a"));
}

TEST_F(RareInOutbox, AFileSettlesAfreshAfterAWriteThatChangesNoByte) {
  DropFolder folder = with({kSettle, 2s});
  write("a");
  fs::last_write_time(outbox_ / "a", fs::file_time_type::clock::now() - 1s);
  ASSERT_THAT(folder.ready(now_).value(), IsEmpty());
  write("a");
  EXPECT_THAT(folder.ready(now_ + 2s).value(), IsEmpty());
  EXPECT_THAT(folder.ready(now_ + 4s).value(), ElementsAre("a"));
}

TEST_F(RareInOutbox, AFileThatIsFinishedThroughAMappingGoesThoughItsDatesStay) {
  DropFolder folder = with({kChecksum});
  write("a");
  write_checksum(outbox_ / "a", "BYtes");
  const Descriptor file(::open((outbox_ / "a").c_str(), O_RDWR | O_CLOEXEC));
  void* mapping = ::mmap(nullptr, 2, PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  static_cast<char*>(mapping)[0] = 'B';
  EXPECT_THAT(folder.ready(now_).value(), IsEmpty());
  static_cast<char*>(mapping)[1] = 'Y';
  ::munmap(mapping, 2);
  EXPECT_THAT(folder.ready(now_ + 2s).value(), ElementsAre("a"));
}

TEST_F(RareInOutbox, AFilePassesNoneThatBecameReadyBeforeItInTheMiddleOfAnyLook) {
  for (const int look : {1, 2, 3}) {
    for (const std::string name : {"a", "m", "z"}) {
      write(name);
      write_checksum(outbox_ / name, name == "m" ? "bytes" : "others");
    }
    int looks = 0;
    const auto rule_for = [&](const std::string& name) {
      if (name == "m" && ++looks == look) {
        for (const char* late : {"a", "z"}) write_checksum(outbox_ / late, "bytes");
      }
      return SendRule{kChecksum};
    };
    DropFolder folder(outbox_, {rule_for});
    std::vector<std::string> names;
    for (int call = 0; call < 5 && names.size() < 2; ++call) names = folder.ready(now_).value();
    ASSERT_GE(names.size(), 2);
    EXPECT_EQ(names.front(), "a") << "in look " << look;
  }
}

using RareInSending = DispatcherTest;

TEST_F(RareInSending, ADoubtOutlastsARestartBetweenTwoOfItsFiles) {
  gateway_.receipted = 0;
  // Files of one name never share a group.
  for (const char* text : {"monday", "tuesday"}) {
    drop("daily", text);
    ASSERT_TRUE(step());
  }
  ASSERT_EQ(std::exchange(gateway_.outbox, {}).size(), 2);
  gateway_.epoch = gateway_.peer_epoch = "second";
  for (const size_t held : {1, 2}) {
    restart();
    ASSERT_TRUE(dispatcher_->step(0s));
    EXPECT_EQ(in("failed").size(), held);
  }
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

class RareInInbox : public ::testing::Test {
 protected:
  RareInInbox() { gateway_.inbox.assign(2, {"pay", "100"}); }

  static void serve(Collector& collector) {
    ASSERT_TRUE(collector.look(0));
    while (!collector.collect(0s).value().empty()) {
    }
  }
  /// With a new collector, as after a restart.
  void run(Collected when) {
    Collector collector = Collector::open(client_, "peer", inbox_, when).value();
    serve(collector);
  }
  void hold_the_first() const {
    fs::create_directory(inbox_.held());
    fs::rename(inbox_.view / first_, inbox_.held() / first_);
  }

  ScratchFolder scratch_;
  InboxFolders inbox_ = InboxFolders::of_hot_folders(scratch_.path(), "peer");
  std::string first_ = numbered_name(1, "pay");
  FakeGateway gateway_;
  Client client_ = gateway_.client();
};

TEST_F(RareInInbox, RemovingStillCollectsOnceTheInboxIsACopyOfItself) {
  run(Collected::kOnceRemoved);
  fs::rename(inbox_.view, scratch_.path() / "old");
  fs::copy(scratch_.path() / "old", inbox_.view);
  run(Collected::kOnceRemoved);
  fs::remove(inbox_.view / first_);
  run(Collected::kOnceRemoved);
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(RareInInbox, RemovingCollectsNoHeldFile) {
  run(Collected::kOnceRemoved);
  hold_the_first();
  run(Collected::kOnceRemoved);
  fs::remove_all(inbox_.held());
  run(Collected::kOnceRemoved);
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(RareInInbox, AHeldFileStaysHeldThoughTheCursorGoes) {
  run(Collected::kOnceDone);
  hold_the_first();
  fs::remove(inbox_.cursor());
  run(Collected::kOnceDone);
  EXPECT_THAT(names_in(inbox_.view), ElementsAre(numbered_name(2, "pay")));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(RareInInbox, AFileThatIsTidiedAwayBeforeItWasInViewComesUnasked) {
  const auto tidy_once = [&, is_first = true](const fs::path&, const std::function<Status()>& begin) mutable {
    if (std::exchange(is_first, false)) {
      EXPECT_TRUE(fs::remove(inbox_.own / numbered_name(2, "pay")));
    }
    return begin();
  };
  Collector collector = Collector::open(client_, "peer", inbox_, Collected::kOnceDone, tidy_once).value();
  std::ignore = collector.collect(0s);
  serve(collector);
  EXPECT_EQ(contents_of(inbox_.view), (Contents{{first_, "100"}, {numbered_name(2, "pay"), "100"}}));
}

}  // namespace
}  // namespace relaymesh::bank
