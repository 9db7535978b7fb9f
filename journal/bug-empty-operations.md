# Batches of empty operations delayed every wallet

- **Found by** a model that did not write the code.
- **Symptom.** 1,500 open batches of 4,096 empty operations delayed single transfers by seconds.
- **Cause.** A request counted as small by the sum of its operations' lengths, so these shared the wallets' queue and
  its one worker. Each also got 4,096 refusals, encoded on the async threads.
- **Fix.** Each operation is charged at least 100 bytes. A large batch whose operations average under half of that runs
  only while no other large batch does, and otherwise gets one `overloaded`.
- **Tried.** The charge alone left a mean of 9.4 s on a loaded machine, because refusing a batch cost as much as reading
  it.
- **Cost.** None for transfers, which are longer.
- **Tests.** `batch_of_short_operations_takes_only_idle_workers_and_never_the_small_queue`.
