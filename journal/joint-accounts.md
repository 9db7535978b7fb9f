# Two-person approval

## The problem

One key could spend a company's whole balance. The ledger has no multi-signature account, but accepts a FROST signature as ordinary Ed25519.

FROST signs one message in two rounds, and the message has the nonce. The engine signs a payment again when it loses its nonce, and signs a withdrawal again to post it as an exit. So one approval cannot be one signature.

## Options

| Option | Why not |
|---|---|
| Pass files for the two rounds of each signature | Every lost nonce, and every exit, would need both people again. The account could also sign nothing else in between. |
| Store nonces in advance, so that a person signs in one step | A restored copy of that file signs twice with one nonce, which reveals the share. |
| The gateway holds one share | Then one person and the server are enough, which is not two people. |
| **A person approves terms, and their command signs any action that those terms need** | Chosen. The two commands must run at the same time. |

The idempotency key makes that safe: each allowed action has the approved key, so any number of signatures pays once. `Authorization` in the engine's crate derives the allowed actions with the engine's own functions.

The first plan took a rejection to be the same approval while the gateway reports a cancellation. A lying gateway could then have had a rejected payment signed. `approve` and `reject` now allow disjoint actions.

Two fields of a withdrawal are not in its terms. The fee has a limit that the command shows. A connector that does not exist would leave the amount debited for ever, so the command reads it from the base ledger.

The signer fails at once when too few people are present. If it waited for them, it would hold a nonce, and every later payment would wait too.

## The ceremony

`frost-ed25519` has the distributed key generation, but leaves its private channels to the caller. A dealer would be simpler, and would hold the whole key for a moment. The second round is encrypted with keys from the first, so all files are public.

Comparing only the address is not enough: whoever carries the files can replace the encryption keys, read all shares, and leave the address unchanged. So the signers compare a digest of all first messages.
