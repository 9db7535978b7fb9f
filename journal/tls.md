# TLS with no certificate authority

## Problem

Forty independent operators should not depend on an authority, or on a renewal, to reach each other. Their keys are in the ledger.

## Options

| Option | Result |
|---|---|
| The identity key as the TLS key (RFC 7250, or self-signed) | The base ledger's key is BIP 340, which TLS lacks. Each stranger's handshake would also get a signature from the identity key. |
| A second key in `network.toml` | The file refuses unknown fields, and a member that joins later has no entry. |
| **A fresh key, which the identity signs in a certificate extension** | Chosen; libp2p does the same. It needs no new field. |

- rustls tells a verifier only the host, and members can share one. So each member has its own HTTP client.
- One port serves TLS and cleartext, told apart by the first byte. Published `http://` URLs stay valid with no second listener.
- Nodes and wallets add an ALPN name, and get the endorsed certificate even if a public one is set. Otherwise an expired
  certificate would cut a watcher off.
- `ring` was the first provider. rustls has deprecated it, and the consensus library already links `aws-lc-rs`.

The cost in latency and capacity is not measured.
