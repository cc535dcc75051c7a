# It speaks one version more.
set(source src/wire/limits.cc)
set(right [[kVersion = 5]])
set(wrong [[kVersion = 6]])
