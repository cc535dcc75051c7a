# `key import` took a cut TLS key, and an unwrapped key could be dumped

- **Found by:** An independent tester (a model), by reading the code for tokens.
- **How it showed:** Half a PEM file replaced a sound key, with status 0. A gateway with an unwrapped key was still marked as dumpable.
- **Cause:** Only the first line was looked at. Linux ignores a core limit of 0 where cores are piped to a program.
- **Fix:** The key is parsed first. The process clears `PR_SET_DUMPABLE`.
- **Test:** `test_a_cut_tls_key_is_not_imported` and `test_a_process_that_has_unwrapped_a_key_cannot_be_dumped`. No piped dump was tried.
- **Cost:** Only root can attach a debugger to such a process.
