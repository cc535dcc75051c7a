# A relay that was down twice was listed as accused

**Found by** an independent tester (a model), on operating a mesh. The outages were 45 s apart. It was in no release.

**Cause.** Accusations within 150 s of each other are joined into a spell, and each spell had to lie within one outage.

**Fix.** Each accusation is judged by its own time. The coordinator keeps those that an outage may yet explain, and the last that none will.

**Test.** `OutageOfTheAccused.AndTheNextEachExplainTheirOwnAccusations`.
