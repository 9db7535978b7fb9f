# One burst of history reads stopped all receipts

- **Found by** a model that did not write the code, with 32,000 valid requests at each of two operators.
- **Symptom.** No node gave a receipt for up to 22 s, and the replicas stayed hung after the client had left.
- **Cause.** Each request queued a blocking task at once. The pool grew to 512 threads, and the tasks of consensus
  waited in the same queue. Only statements had opted in to a permit.
- **Fix.** `read_index` takes a `ClientPool`, and no route can start a blocking task in another way. A request waits for
  its permit on its own task, so an abandoned one costs nothing. Each class has a pool. Threads with a lower priority
  were rejected: they hold the log's locks, and would starve on a busy machine.
- **Broken once.** Another model hung the archive while eight streams resumed from old positions, which delayed every
  live stream by 8 s. A stream's page, a receipt at an archived position and a search for an old nonce now take the
  archive's pool.
- **Cost.** A node reads two pages of history at a time, and refuses a page that has waited 3 s. A page of history learns
  only while it runs that it needs the archive, so a copy that hangs can hold both permits.
- **Tests.** `work_holds_a_permit_and_never_runs_without_one`,
  `no_route_starts_a_blocking_task_outside_a_pool`.
