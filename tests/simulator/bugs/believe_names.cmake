# The receiver signs for a batch of which it was sent only the name.
set(checker bystander)
set(scenario bad-bank)
set(first_seed 2000000)
set(source src/custody/inbox/tail.cc)
set(right [[if (!refill_ || refill_->names.last() >= refill_->goal.seq)]])
set(wrong [[if (!refill_) return chain_.append(label), arrivals_.emplace_back(), Status(); else if (false)]])
