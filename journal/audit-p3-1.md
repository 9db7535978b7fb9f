# First audit of the rewritten guard

A model that wrote none of the code audited one promise under the rules of era 1: one honest cosigning watcher
defeats every false Claim, and no honest claimant loses a game. It read the broadcaster, the guard's disputes,
cosigning, settlement and lease, the record store, the prover's files, the follower and block selection. Each
finding has a test that failed before its fix. None was played through to a Repay.

## Findings

| | What one party could do | Evidence | State |
|---|---|---|---|
| 1 | A quorum stops settlement on every node, for good | On a devnet, the watcher did not challenge a false Claim | Fixed |
| 2 | One peer plants checkpoint data that cannot be proved in a game | The proof's read panicked | Fixed |
| 3 | A claimant slows Rejects from 240 to about 40 a block | The fee machine against the real mempool | Fixed: 131 a block |
| 4 | Anyone keeps a package out of a block for the price of one slot | The real mempool at its default size | Mitigated, then [fixed](block-selection.md#spilling-to-disk) |

### 1 and 2: the sender chose the side of each sibling

To join responses into one page, the guard splits a Merkle proof into left and right siblings. It did so by
running the proof with the zero digest as a marker for the path, at the position that the proof itself states.

- A quorum can put the zero digest in its log, and post a segment beside it. The schedule accepts that proof,
  and the guard did not. It treated the disagreement as an error of settlement, which then failed at that block
  on every retry, and so judged no later Claim. It took two base transactions.
- A peer can state another position, so that a left sibling counts as a right one. Each response verified,
  because the check saw only the two lists concatenated. The joined page had a wrong proof, but counted as
  stored, so nothing was demanded. A game about a step in that page needs the proof.

The side now follows from the requested index and the log's length alone. A post's own range proof is verified
directly, and no content of a post can make storing it an error. The existing mutation test missed both, because
it never joined two responses.

Tests: `a_false_claim_is_challenged_after_a_post_beside_the_zero_digest`,
`segments_verify_beside_a_subtree_with_the_zero_digest`,
`a_proof_with_a_false_position_is_refused_or_joins_into_a_true_page`, and the fuzz target `checkpoint-page`.

### 3: one conflict invalidated eight Rejects

Eight Rejects share a fee child. One transaction a block, sent last, spent one connector of each child. The docs
listed that as a delay. But by arithmetic it is a theft from about 66,000 vaults on, which is two weeks of
deposits: Claims confirm at 300 a block, and Rejects start at most 1,440 blocks before the first Repay.

After a conflict has kept a sibling out, each Reject now has its own child for 64 blocks.

| Connectors spent after block | 1 | 2 | 3 | 4 | 8 | 12 |
|---|---|---|---|---|---|---|
| Before | 30 | 62 | 96 | 132 | 293 | 449 |
| After, starting from 16 coins | 30 | 56 | 126 | 256 | 779 | 1,303 |

Never sharing would need no state, but an undisturbed flood of 800 would take 1,600 slots in place of 900.

Test: `one_conflict_for_each_shared_fee_child_leaves_over_100_rejects_a_block`.

### 4: bids that evict a package can be withdrawn

Five parents with 22,500 children each fill the 512 MiB, and evict a package with a lower rate. One transaction
then replaces the five parents. That took 10.1 MB and 3.5 s in process, and the block held only that transaction.
So keeping a Select out for 23 blocks cost about 8.6 * 10^9, which is less than one full vault. A Reject was cheaper
still: a conflict takes it out of the next block, bids that conflict with each other evict it, and its bid never rises.

A full mempool now keeps independent packages first, by rate for each byte, and the dependent ones in a secret
random order. The same 10.1 MB no longer evict the package.

- To evict a Select, about 56,000 independent bids must be withdrawn, at 1,000 a slot. By arithmetic, for a
  package that counts as 10 kB, that costs about 25 slots at its rate, or 2 * 10^11 for 23 blocks.
- A Reject with a conflict is dependent. Against twice the capacity in each block, 10 of 24 confirmed, where none
  did before. An attacker that saturates admission for all 60 s uploads about 17 times the capacity, and leaves
  about one Reject in 20. That carries a flood of some thousands of Claims, and **not a larger one**.

Tests: `bids_with_a_common_ancestor_evict_no_independent_package`,
`package_with_a_withdrawn_conflict_often_confirms_if_the_spill_file_fails`.

These other remedies were reasoned through, and not built:

| Remedy | Why it is incomplete |
|---|---|
| After an eviction, the next block's packages cannot be replaced | A cheap spend of a connector then pins the Reject, and is outbid afterwards |
| Confirm such a package whenever a better conflict arrives | 300 cheap packages with expensive conflicts take a block for nothing |
| Keep packages by the confirmed value that they spend | The operators together have enough capital |
| Send again, or bid more after an eviction | The attacker sends last, and steeper bids let it drain the watcher |

The later fix keeps evicted packages in a [spill file](block-selection.md#spilling-to-disk) until the block. The
figures above now apply only if that file fails.

## What held

By running:

- The cosigner refuses a proposal with one or two of four operators, also with a duplicate, a stranger or a member
  with other keys as the third.
- No flipped bit in a record, a file name or a mirror's owner record hides the intact copy.

By reading only:

- A Claim that precedes its vault's certificate is reviewed again until that certificate has expired.
- A checkpoint settles at the start of a height, so the last post is stored before its record is removed.
- A failed read of the chain or of a graph never counts as "unspent" or "no vault".
- A root gets one Challenge, and a claimant signs Rejects only from a current view, for an unspent root.
- The prover never retries a sync, and verifies each file that it reads.
- An upgraded node still reads the fork data that version 0.1.0 kept in its replica's store.

## Other limits, by reading

- Rejects have a finite rate. At 131 a block, the arithmetic above fails from about 330,000 claimed vaults, and
  unfunded vaults, which count, are free in era 1.
- Exits may take all of a watcher's coins but its reserve of 10^8. Outbidding its move for 23 blocks then costs
  under 10^11, in place of over 10^12.
- The pages of a void checkpoint are never deleted.
