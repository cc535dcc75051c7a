# A relay that spoilt some answers put a refusal off

- **Found by.** The developer (a model), by holding `RandomMap` to the documented times. It had allowed 48 s.
- **How it showed.** On 30 of 2,000 random maps, the session had neither refused nor delivered 3 s after the last fault, or 6 s with a
  dropper. The worst took 18 s. All but one had a relay that flips bits.
- **Cause.** An answer to a trace whose MAC failed counted as no answer. Silence on a link that acknowledges takes 3 s to prove, and each good
  answer began that again.
- **Fix.** It counts as `corrupt`, which no slowness explains.
- **Test.** `RareMap.ARefusalComesInTimeThoughARelaySpoilsOnlySomeAnswers`, and `RandomMap`.
- **Cost.** Such a link is tested by probes, and its probation is longer.
- **What is left.** 7 of those 2,000. Some deliver, after the 5 s for which a bank's own relays can hold its batches. In the others a flipper
  and a dropper must be proved to fail at one moment, and the flipper passes some tests: [late refusals](late-refusals.md).
