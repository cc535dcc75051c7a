# It speaks one version more.
set(source src/wire/limits.cc)
set(right [[kVersion = 4]])
set(wrong [[kVersion = 5]])
