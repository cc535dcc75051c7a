# The parity symbols repeat the first source symbol.
set(checker surplus)
set(scenario attack)
set(source src/coding/rows.cc)
set(right [[field::multiply(x, field::inverse(static_cast<uint8_t>(x ^ y)))]])
set(wrong [[x != 0 && y == 0]])
