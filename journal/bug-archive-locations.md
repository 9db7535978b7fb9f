# Five faults in the settings of an archive

Found by models that did not write the code, on real processes and by reading it.

- **How it showed.** An S3 prefix such as `histórico` gave other keys than the owner had copied. Requests obeyed proxy
  variables and followed redirects. An `http` endpoint needed CA certificates. An option below a table gave an error
  with no key. `--check` accepted one directory as two copies.
- **Cause.** The prefix passed twice through a conversion that encodes. The library's HTTP client has those defaults. A
  table was parsed as an enum, and locations were compared as text.
- **Fix.** The prefix is used as it is, and the keys of earlier releases are a source from which the verifier fills the
  right ones. The node supplies its own client. A table is a struct. `--check` compares devices and inodes, and
  normalized buckets.
- **Cost.** A bucket with such a prefix holds both sets of keys until its owner deletes the old one. A node can no
  longer reach a bucket through a proxy variable.
- **Tests.** The five in `crates/archive/tests/archive/locations.rs`.
