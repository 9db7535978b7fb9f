# A stalled log reader stopped the Challenge

Found by a model that did not write the code, on real processes.

- **How it showed.** With standard error on a full pipe, a watcher sent no Challenge for a false Claim, and `/ready`
  answered 200.
- **Cause.** Each task wrote its log lines itself, with blocking writes. So did the panic hook, the final error message,
  and the progress output of `tovana challenge`.
- **Fix.** All four go through a queue that one thread writes, in the guard and in the replica. `tracing-appender` was
  not used, because it drops a fatal error when its queue is full.
- **Cost.** Lines beyond a backlog of 8 MiB are dropped and counted. An exit or a panic waits up to 5 s for the reader.
  A killed process loses its queued lines.
- **Test.** `stalled_reader_blocks_no_writer_and_loses_no_fatal_error`, and `crates/cli/tests/stalled_log.rs`.
