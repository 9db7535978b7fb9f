# Suspicions about disputes that needed no change

A model that did not write the code raised each by reading.

| Suspicion | Outcome |
|---|---|
| A lost disk and mirror lose loans, spares and their bonds. | No coin is lost. The lender finds its roots on the base ledger (`a_watcher_recovers_the_bonds_of_lost_spares_and_of_a_won_game`), and returns a bond that is presented again (`a_lender_that_lost_its_disk_and_its_mirror_returns_the_bond`). |
| Each game keeps its own replayed states. | All games share one cache with a byte limit (`only_unshared_nodes_count_against_the_limit`). |
| Unused channels against former members are never deleted. | In era 2 their roots are closed (`primary_root_is_closed_only_if_no_vault_can_rely_on_it`), and closed channels are pruned. |
| The pages of a void checkpoint are never deleted. | True, and documented: no checkpoint data is pruned. Later checkpoints of the same log reuse those pages. Only a colluding quorum can add pages of other logs, and it can add settled data too. |
