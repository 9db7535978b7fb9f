# Payment links and payment requests

## The problem

A relative without an account could be paid only through a throwaway wallet whose 24 words were shared, with no cancellation. A payee could not ask
for a payment. Four front ends need both, so they are in the engine.

## Links

A transfer under an idempotency key funds an account whose secret is in the link. The first transfer from that account decides the link.

| Question | Options | Choice |
|---|---|---|
| How does a restored wallet find its links? | Indexes 0, 1, 2 without gaps need no history, but two devices that create equal links at one index would merge them. A secret from the funding's key needs a read of the history. | The key. The ledger shows it, and a named repeat gives the same link. |
| Where is the amount? | In the account's balance, or in the link | In the link. A stale or small balance then cannot make a collection take too little and use the nonce. The funding's reference repeats it for a restore. |
| The collector may have an account, which saves 100 | Give it to the collector, return it in a second transfer, or leave it | Leave it. An agent pays cash for exactly the amount, and the sender's fee is one figure. |
| Does a collection need a record? | A record would let `resume` find it, and would put the secret in the store. | No. The link is the identifier, and a repeat reads the deciding transfer. |
| Who may cancel? | Any holder can move the funds anyway. | Only the creator's `cancel` signs one, so that "cancelled" means that the sender has the money. A holder can sign any reference, so the sender also checks the recipient and the amount. |

`link exit` runs a second engine on the link's key, so the funds in a link need no operator either.

The simulation races six calls of three holders in 200 seeded histories, with kills, lost answers and false refusals. One holder is paid in each, no other is told that it was, and at
most one call reports the payment as new.

## Requests

The request's random `id` and its address form the payer's idempotency key. Without the address, a second payee could copy the `id`, be paid 1, and block the first payment.
The ledger shows the key's digest, so the payee finds the payment without using the reference. Two accounts can each pay one request: the ledger's keys are per sender.
