# Python crashed at exit with daemon threads in the SDK

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** With 64 daemon threads in `stream_payments`, a third of the processes ended with SIGSEGV.
- **Cause:** A waiting call used `Python::attach` every 50 ms. Once finalization has begun, PyO3 takes the interpreter
  for uninitialized, and initializes it again.
- **Fix:** Each 50 ms wait detaches by itself. Reattaching at its end parks the thread during finalization. An `atexit`
  flag was rejected: a later exit handler that joins a parked thread would hang.
- **Cost:** None.
- **Test:** `test_interpreter_exits_while_daemon_threads_wait_for_payments`.
