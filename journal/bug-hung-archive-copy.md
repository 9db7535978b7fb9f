# One hung archive directory took the threads of all copies

Found by a model that did not write the code, on real processes.

- **How it showed.** With one of two volumes hung and 32 clients, the healthy copy served no receipt. The guard leaked a
  thread every 16 s.
- **Cause.** A timeout does not cancel a system call, and all copies shared one pool of 256 threads.
- **Fix.** Each directory has 32 permits. A request holds its permit until its thread returns, and not only until its
  timeout.
- **Cost.** A directory serves at most 32 requests at a time.
- **Tests.** `a_hung_directory_takes_no_threads_from_another_copy`.
