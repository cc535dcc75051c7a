# A mixer sends what it has at once.
set(checker surplus)
set(source src/protocol/station.cc)
set(right [[stretch(inlets_[inlet].wait,]])
set(wrong [[stretch(0ms,]])
