# Idle payment streams took a gigabyte and two cores

- **Found by** a model that did not write the code, with 1,800 streams for accounts that nobody paid.
- **Symptom.** The replica grew to 533 threads and 1.3 GiB.
- **Cause.** Every block woke every stream, and each scanned the index in a blocking task of its own.
- **Fix.** One task decodes each new segment while any stream is open, and wakes only the streams of its recipients. It
  wakes all after a rollback, a takeover or a step of over 256 segments.
- **Cost.** A node with a stream decodes each operation once more. Each stream still reads once a minute, because its
  position would otherwise fall into the archive.
- **Tests.** `idle_payment_streams_read_nothing_for_blocks_that_pay_others`.
