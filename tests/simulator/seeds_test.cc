// Seeds of the overload series that fail, or once did.

#include <gtest/gtest.h>

#include "simulator/simulation.h"
#include "support/known_bug.h"

namespace relaymesh::simulator {
namespace {

void expect_to_pass(const std::string& checker, std::initializer_list<uint64_t> seeds, bool counts_delays = true) {
  for (const uint64_t seed : seeds) {
    const Outcome outcome = simulate(seed, false, {.only = {checker}, .counts_delays = counts_delays});
    if (outcome.violation) ADD_FAILURE() << seed << ": " << outcome.violation->message;
  }
}

/// The seeds take turns, and each turn begins a little later.
Outcome expect_run_to_pass(const std::vector<uint64_t>& seeds, uint64_t run, Reading reading) {
  const uint64_t seed = seeds[run % seeds.size()];
  reading.delay = 13ms * (run / seeds.size());
  Outcome outcome = simulate(seed, false, reading);
  if (outcome.violation) ADD_FAILURE() << seed << ": " << outcome.violation->message;
  return outcome;
}

TEST(Overload, NamesNoRelayWhoseSymbolsQueueForNarrowLinks) { expect_to_pass("blame", {100060556, 100060751}); }

TEST(Overload, CallsNoPeerDownForALagThatItHasJustLearnedOf) {
  expect_to_pass("blame", {100060292, 100060502, 100060657});
}

TEST(Overload, CallsNoPeerDownForALagThatItHasYetToLearnOf) {
  expect_to_pass("blame", {100006099, 100060444}, /*counts_delays=*/false);
}

TEST(Overload, RefusesNoBatchWithinZ) {
  expect_to_pass("blame", {100050122, 100050944, 100060639}, /*counts_delays=*/false);
  expect_to_pass("blame", {100060379, 100060954});
}

TEST(Overload, RefusesNoBatchForASilenceThatAnAnswerHasDisproved) { expect_to_pass("blame", {100101109}); }

TEST(Overload, RefusesNoBatchWhileHonestRelaysAreFarBehind) {
  known_bug("while it checks its routes", 40, [](uint64_t run) {
    expect_run_to_pass({100070169, 100060954}, run, {.only = {"blame"}, .counts_delays = false});
  });
}

TEST(UnheardPeer, IsSentNothingWhileNewBatchesAreTurnedAway) { expect_to_pass("restraint", {751329, 754665}); }

TEST(Overload, StallsNoSessionWithinZ) {
  known_bug("has delivered nothing", [] {
    expect_to_pass("stall", {100050004, 100050131, 100050207, 100060439, 100060484});
  });
}

TEST(Overload, StallsNoSessionWithinZInAHostileClose) {
  known_bug("has delivered nothing", [] { expect_to_pass("stall", {100300029, 100300369, 100300379}); });
}

TEST(Overload, ResendsNothingWithinZ) {
  known_bug("resent_generations", [] { EXPECT_EQ(simulate(100000103, false).totals.resent_generations, 0U); });
}

TEST(MovingAttack, HoldsUpNoSessionOfAThinMapForTwoSeconds) {
  expect_to_pass("stall", {7101179, 7102339, 7104259, 7105139});
}

TEST(RepairedCut, AcceptsWithinTwoSecondsThoughTheFirstResendIsInVain) {
  known_bug("and not 202, after 2 s", 500, [](uint64_t run) {
    const Outcome outcome = simulate(712433 + run, /*with_cut=*/true, {.only = {"cut_timing"}, .blackout = 2910ms});
    if (outcome.violation) ADD_FAILURE() << outcome.violation->message;
  });
}

TEST(TinySpool, DrainsOnceTheFaultsHaveEnded) {
  const Outcome outcome = simulate(768061, false, {.only = {"progress"}, .prompt_chains = true});
  if (outcome.violation) ADD_FAILURE() << outcome.violation->message;
}

TEST(Overload, LeavesEachSessionItsReservedRate) {
  known_bug("behind its reserved", 40, [](uint64_t run) {
    expect_run_to_pass({100050284, 100202563}, run, {.only = {"reserve"}});
  });
}

TEST(Overload, CarriesMostOfWhatTheMeshCould) {
  known_bug("the mesh carried", 40, [](uint64_t run) {
    EXPECT_GT(expect_run_to_pass({100200652, 100200856}, run, {.only = {"throughput"}}).share_carried.value_or(1), 0.4);
  });
}

TEST(Overload, EndsNoConnection) { expect_to_pass("carriage", {100050201, 100050526}); }

}  // namespace
}  // namespace relaymesh::simulator
