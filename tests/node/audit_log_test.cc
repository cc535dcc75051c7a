#include "node/audit/audit_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/files.h"
#include "node/audit/audit_check.h"
#include "node/audit/map_lines.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"
#include "support/virtual_time.h"

namespace relaymesh::node {
namespace {

namespace fs = std::filesystem;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Lines = std::vector<std::string>;

struct AuditLogTest : ::testing::Test {
  /// As after a crash, since the files do nothing when they are dropped.
  void restart() { files = std::make_unique<AuditFiles>(settings, author); }
  void write(int rounds) {
    for (; rounds > 0; --rounds) {
      ++mark;
      const std::vector<AuditEntry> entries{{fmt::format(R"({{"path":"p","through":{})", mark), "p", {mark}},
                                            {R"({"a":"b")"}};
      ASSERT_TRUE(files->append(entries, author));
    }
  }
  [[nodiscard]] std::string text() const { return std::string(as_text(read_file(settings.file, 1 << 20).value())); }
  void set_text(std::string_view bytes) const { std::ofstream(settings.file) << bytes; }
  [[nodiscard]] Lines lines() const {
    Lines all = read_lines(settings.file, 1 << 20).value();
    std::erase(all, "");
    return all;
  }
  void set_lines(const Lines& all) const {
    std::ofstream file(settings.file);
    for (const std::string& line : all) file << line << '\n';
  }
  [[nodiscard]] AuditReport check(std::vector<AuditHead> copied_heads = {}) const {
    AuditCheck check{.heads = std::move(copied_heads), .check_key = [this](const auto& key) {
                       return author.has_had(key) ? Status() : fail("a stranger's key");
                     }};
    for (const fs::path& path : {latest_head_path(settings.file), synced_head_path(settings.file)})
      check.heads.push_back(AuditHead::read(path).value());
    for (size_t age = 0; age < 20; ++age) {
      const fs::path path = rotated_path(settings.file, age);
      if (fs::exists(path))
        check.files.push_back({path.filename(), std::make_unique<std::ifstream>(path), false, age == 0});
    }
    return check_audit_log(std::move(check));
  }

  ScratchFolder folder;
  AuditSettings settings{folder.path() / "audit.log", 3};
  AuditAuthor author{"east", crypto::Identity({1})};
  std::unique_ptr<AuditFiles> files;
  uint64_t mark = 0;
  testing::VirtualTime time{1};
};

TEST_F(AuditLogTest, EveryChangedByteAndEveryCutIsFound) {
  restart();
  write(2);
  const std::string intact = text();
  EXPECT_THAT(check().faults, IsEmpty());
  for (size_t at = 0; at + 1 < intact.size(); ++at) {
    std::string changed = intact;
    changed[at] ^= 1;
    for (const std::string& bytes : {changed, intact.substr(0, at)}) {
      set_text(bytes);
      EXPECT_FALSE(check().faults.empty()) << at;
    }
  }
}

TEST_F(AuditLogTest, TheLineThatWasChangedOrRemovedIsNamed) {
  restart();
  write(3);
  const Lines intact = lines();
  for (size_t at = 0; at < intact.size(); ++at) {
    Lines changed = intact;
    changed[at][2] = 'x';
    set_lines(changed);
    EXPECT_THAT(check().faults, ElementsAre(HasSubstr(fmt::format("audit.log:{}: the line was changed", at + 1))));
    changed.erase(changed.begin() + static_cast<ptrdiff_t>(at));
    set_lines(changed);
    EXPECT_THAT(check().faults, ElementsAre(HasSubstr(fmt::format("line {} ", at + 1))));
  }
}

TEST_F(AuditLogTest, AChainThatIsMadeAgainWithoutTheKeyIsFoundAndNeverSigned) {
  restart();
  write(1);
  const std::string intact = text();
  const crypto::Identity thief({2});
  for (const crypto::Identity* key : {&thief, static_cast<const crypto::Identity*>(nullptr)}) {
    std::string forged;
    AuditPlace place;
    for (int line = 0; line < 2; ++line) append_chained(forged, R"({"a":"forged")", place, author.name, key);
    set_text(forged);
    EXPECT_THAT(check().faults, Contains(HasSubstr("another chain")));

    place = files->head().place;
    append_chained(forged = intact, R"({"a":"forged")", place, author.name, key);
    set_text(forged);
    EXPECT_EQ(check().faults.size() + check().unsigned_lines, 1);
    restart();
    EXPECT_EQ(text(), intact);
  }
}

TEST_F(AuditLogTest, RotationKeepsABoundedNumberOfFilesAndNoneOfThoseCanGo) {
  settings.file_bytes = 1000;
  for (int round = 0; round < 10; ++round) {
    restart();
    write(2);
    EXPECT_THAT(check().faults, IsEmpty());
  }
  EXPECT_GT(check().first_line, 1);
  EXPECT_EQ(check().last_signed_line, 40);
  EXPECT_FALSE(fs::exists(rotated_path(settings.file, 4)));
  for (size_t age = 1; age <= 3; ++age) {
    fs::rename(rotated_path(settings.file, age), folder.path() / "aside");
    EXPECT_THAT(check().faults, ElementsAre(HasSubstr("cannot be found")));
    fs::rename(folder.path() / "aside", rotated_path(settings.file, age));
  }
}

TEST_F(AuditLogTest, KeepingFewerFilesLeavesNoGap) {
  settings.file_bytes = 1;
  for (const size_t old_files : {6, 2}) {
    settings.old_files = old_files;
    restart();
    write(8);
    EXPECT_THAT(check().faults, IsEmpty());
  }
  EXPECT_TRUE(fs::exists(settings.file.string() + ".surplus.5")) << "those beyond the new limit were deleted";
}

TEST_F(AuditLogTest, ARotationThatStopsHalfWayLeavesNoGap) {
  settings.file_bytes = 1;
  restart();
  write(5);
  // A folder cannot be moved over a file, so the rotation stops before its first move, which is made here.
  const fs::path second = rotated_path(settings.file, 2);
  fs::rename(second, rotated_path(settings.file, 3));
  fs::create_directory(second);
  write(1);
  fs::remove(second);
  for (int round = 0; round < 5; ++round) {
    EXPECT_THAT(check().faults, IsEmpty()) << round;
    restart();
    write(1);
  }
}

TEST_F(AuditLogTest, ACrashAfterARotationsLastMoveLeavesNoGap) {
  restart();
  write(1);
  fs::rename(settings.file, rotated_path(settings.file, 1));
  settings.file_bytes = 1;
  restart();
  for (int round = 0; round < 5; ++round) {
    write(1);
    EXPECT_THAT(check().faults, IsEmpty()) << round;
  }
}

TEST_F(AuditLogTest, APowerLossAtAnyByteLeavesASoundLogWithTrueMarks) {
  restart();
  write(1);
  ASSERT_TRUE(files->sync(author));
  const size_t synced_bytes = text().size();
  write(2);
  const std::string whole = text();
  AuditHead of_last_boot = AuditHead::read(latest_head_path(settings.file)).value();
  of_last_boot.boot = "earlier";
  for (size_t size = synced_bytes; size <= whole.size(); size += 7) {
    set_text(whole.substr(0, size) + std::string(size % 3, '\0'));
    std::ofstream(latest_head_path(settings.file)) << of_last_boot.signed_by(author.key);
    restart();
    EXPECT_EQ(files->head().marks.at("p").through, lines().size() / 2);
    write(1);
    EXPECT_THAT(check().faults, IsEmpty()) << size;
  }
}

TEST_F(AuditLogTest, ARestartDoesNotHideThatTheEndWasCutOff) {
  for (const bool with_the_heads : {false, true}) {
    settings.file = folder.path() / fmt::format("{}.log", with_the_heads);
    restart();
    write(1);
    const std::string shorter = text();
    write(1);
    set_text(shorter);
    if (with_the_heads) fs::remove(latest_head_path(settings.file));
    if (with_the_heads) fs::remove(synced_head_path(settings.file));
    AuditLog(time, settings, author, 1).add({.action = "start"});
    EXPECT_THAT(check().faults, ElementsAre(HasSubstr(with_the_heads ? "no head" : "lines 3 to 4")));
  }
}

TEST_F(AuditLogTest, TheLinesOfAnEarlierReleaseStay) {
  set_text("{\"action\":\"submit\"}\n");
  restart();
  write(1);
  restart();
  EXPECT_THAT(check().faults, IsEmpty());
  EXPECT_EQ(check().unchained_lines, 1);
}

TEST_F(AuditLogTest, ALogThatIsWrittenAnewPastACopiedHeadIsFound) {
  restart();
  write(2);
  const AuditHead copy = AuditHead::read(latest_head_path(settings.file)).value();
  for (AuditPlace place : {copy.place, AuditPlace{4}, AuditPlace{40}, AuditPlace{1}}) {
    std::string forged;
    append_chained(forged, opening_of_file(R"({"a":"forged")", place), place, author.name, &author.key);
    set_text(forged);
    for (const fs::path& path : {latest_head_path(settings.file), synced_head_path(settings.file)})
      std::ofstream(path) << AuditHead{author.name, place, {std::max<uint64_t>(place.line, 5)}}.signed_by(author.key);
    EXPECT_THAT(check({copy}).faults, ElementsAre(HasSubstr("cannot be found"))) << place.line;
  }
}

TEST_F(AuditLogTest, ALineOrAFileThatIsPutBeforeTheFirstIsFound) {
  const std::string old = "{\"action\":\"submit\"}\n";
  const std::string forged = "{\"action\":\"collect\"}\n";
  for (const bool is_upgraded : {false, true}) {
    settings.file = folder.path() / fmt::format("{}.log", is_upgraded);
    if (is_upgraded) set_text(old);
    if (is_upgraded) std::ofstream(rotated_path(settings.file, 1)) << old << old;
    restart();
    write(1);
    const std::string intact = text();
    EXPECT_THAT(check().faults, IsEmpty());
    for (const std::string& changed : {forged + intact, intact.substr(intact.find('\n') + 1)}) {
      set_text(changed);
      EXPECT_THAT(check().faults, Contains(HasSubstr(":1: "))) << changed;
    }
    set_text(intact);
    std::ofstream(rotated_path(settings.file, 2)) << forged;
    EXPECT_THAT(check().faults, ElementsAre(HasSubstr(".log.2:1: ")));
  }
}

TEST_F(AuditLogTest, ALineBeforeAChainThatAdoptedNothingIsFoundOrCountedAsUnsigned) {
  for (const bool opened_its_file : {false, true}) {
    std::string all = "{\"action\":\"submit\"}\n";
    AuditPlace place;
    append_chained(all, opened_its_file ? opening_of_file(R"({"a":1)", place) : R"({"a":1)", place, author.name,
                   &author.key);
    set_text(all);
    for (const fs::path& path : {latest_head_path(settings.file), synced_head_path(settings.file)})
      std::ofstream(path) << AuditHead{author.name, place}.signed_by(author.key);
    EXPECT_EQ(check().faults.size(), opened_its_file ? 1 : 0);
    EXPECT_EQ(check().unchained_lines, 1);
  }
}

TEST_F(AuditLogTest, AnUpgradeAdoptsTheLinesBeforeSuchAChain) {
  const std::string old = "{\"action\":\"submit\"}\n";
  const std::string forged = "{\"action\":\"collect\"}\n";
  std::string all = old;
  AuditPlace place;
  append_chained(all, R"({"a":1)", place, author.name, &author.key);
  set_text(all);
  std::ofstream(rotated_path(settings.file, 1)) << old << old;
  for (const fs::path& path : {latest_head_path(settings.file), synced_head_path(settings.file)})
    std::ofstream(path) << AuditHead{author.name, place}.signed_by(author.key);
  restart();
  write(1);
  EXPECT_THAT(check().faults, IsEmpty());
  set_text(forged + text());
  std::ofstream(rotated_path(settings.file, 2)) << forged;
  restart();
  write(1);
  EXPECT_THAT(check().faults, ElementsAre(HasSubstr(".log.2:1: "), HasSubstr(".log:1: ")));
}

TEST_F(AuditLogTest, AnAdoptedFileThatIsDoubledOrEmptiedIsFound) {
  std::ofstream(rotated_path(settings.file, 1)) << "{\"action\":\"submit\"}\n";
  restart();
  write(1);
  EXPECT_THAT(check().faults, IsEmpty());
  fs::copy(rotated_path(settings.file, 1), rotated_path(settings.file, 2));
  EXPECT_EQ(check().faults.size(), 1) << "the doubled file passes";
  fs::remove(rotated_path(settings.file, 2));
  fs::resize_file(rotated_path(settings.file, 1), 0);
  EXPECT_EQ(check().faults.size(), 1) << "the emptied file passes";
}

TEST_F(AuditLogTest, WhatAnEarlierReleaseAddedToTheChainIsSetAside) {
  const std::string old = R"({"action":"publish"})";
  restart();
  for (int turn = 0; turn < 2; ++turn) {
    write(1);
    set_text(text() + old + "\n");
    restart();
  }
  write(1);
  EXPECT_THAT(check().faults, IsEmpty());
  EXPECT_EQ(lines().size(), 6);
  EXPECT_THAT(read_lines(folder.path() / "audit.log.unsigned", 1000).value_or(Lines()), ElementsAre(old, old));
}

TEST_F(AuditLogTest, MapsThatWereTakenOnAFullDiskBeforeAKillGetLines) {
  const MapSettings role{.data_dir = folder.path()};
  const auto take_in_one_run = [&](std::initializer_list<uint64_t> versions) {
    AuditLog log(time, settings, author, 1);
    MapAudit maps(log, role);
    network::Map map;
    for (const uint64_t version : versions) {
      map.version = version;
      maps.take(map);
    }
  };
  take_in_one_run({1});
  fs::rename(settings.file, folder.path() / "aside");
  fs::create_directory(settings.file);
  take_in_one_run({2, 3});
  fs::remove(settings.file);
  fs::rename(folder.path() / "aside", settings.file);
  take_in_one_run({3});
  using ::testing::ContainsRegex;
  EXPECT_THAT(lines(), Contains(ContainsRegex(R"("skip".*"through":2)")));
  EXPECT_THAT(lines(), Contains(ContainsRegex(R"("take_map".*"through":3)")));
  known_bug("the map between", [&] {
    EXPECT_THAT(lines(), Contains(ContainsRegex(R"("take_map".*"through":2)"))) << "the map between has no line";
  });
}

TEST_F(AuditLogTest, WhatCannotBeWrittenIsCountedAndItsMarksGoBack) {
  fs::create_directory(settings.file);
  AuditLog log(time, settings, author, 1);
  log.add({.action = "read"});
  log.add({.action = "accepted", .path = "p", .through = 5});
  EXPECT_EQ(log.mark("p"), AuditMark{5});
  time.run_for(5s);
  EXPECT_EQ(log.lost_lines(), 1);
  EXPECT_EQ(log.mark("p"), std::nullopt);

  fs::remove(settings.file);
  log.add({.action = "accepted", .path = "p", .through = 5, .fingerprint = 9});
  log.set_mark("q", {7});
  time.run_for(1min);
  EXPECT_THAT(check().faults, IsEmpty());
  EXPECT_EQ(check().lost_lines, 1);
  EXPECT_EQ(log.synced_marks(), (AuditMarks{{"p", {5, 9}}, {"q", {7}}}));

  log.add({.action = "accepted", .path = "r", .through = 1, .fingerprint = 2});
  time.run_for(1s);
  restart();
  EXPECT_EQ(files->head().marks, (AuditMarks{{"p", {5, 9}}, {"q", {7}}, {"r", {1, 2}}}));
}

}  // namespace
}  // namespace relaymesh::node
