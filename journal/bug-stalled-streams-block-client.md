# Unread payment streams blocked their client

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** With 48 streams that each had 1,500 unread payments, every other call of that client failed as
  unavailable.
- **Cause:** Streams shared the HTTP/2 connections of all calls, and unread events used up their receive windows.
- **Fix:** Each subscription has a connection of its own.
- **Cost:** One handshake for each subscription.
- **Test:** `limits::unread_streams_do_not_block_other_requests`.
