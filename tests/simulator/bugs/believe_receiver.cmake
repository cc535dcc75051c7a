# The sender adopts a history that it never signed.
set(checker bystander)
set(scenario bad-bank)
set(first_seed 2000000)
set(source src/custody/recovery/sender_recovery.cc)
set(right [[if (sent && !notary_.is_genuine(StatementKind::kSent, head, *sent)) sent.reset();]])
set(wrong [[]])
