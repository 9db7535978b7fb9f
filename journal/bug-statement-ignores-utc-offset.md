# `statement` ignored a UTC offset

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `--from 2027-01-09T01:54:46.656+02:00` listed the period of 01:54 UTC. `member report` had the same
  parser.
- **Cause:** `humantime::parse_rfc3339_weak` skips an offset that follows a fraction of a second.
- **Fix:** All time arguments use the strict RFC 3339 parser of `time`.
- **Cost:** None.
- **Test:** `offset_is_applied_and_other_trailing_text_is_refused`.
