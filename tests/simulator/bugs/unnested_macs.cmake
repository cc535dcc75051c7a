# A control message's MAC does not cover those of later hops.
set(checker blame)
set(scenario attack)
set(source src/wire/frames.cc)
set(right [[writer.raw(later)]])
set(wrong [[std::ignore = later]])
