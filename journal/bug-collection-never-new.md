# No collection of a link was reported as new

**Found by** a model that did not write the code, on real processes.

**How it showed.** The answer to `link collect` was lost. The repeat had `is_repeat`, so the agent had the funds and paid no cash.

**Cause.** `is_repeat` said only whether the same call had signed the transfer.

**Fix.** The collector stores the transfer's salt before it signs. A collection is new in the store that has its salt, until the front end acknowledges it. The link's secret is not stored.

**Cost.** Two synced writes for each collection. A kill between the output and the acknowledgement, or a backup from that time, reports it as new again.

**Test.** `collection_is_new_once_on_its_own_device_if_its_call_is_killed_at_any_step`.
