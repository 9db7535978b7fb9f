# An interrupted `member join` stopped deposits while every node was ready

- **Found by** a model that did not write the code, on separate processes.
- **Symptom.** A cosigning watcher's `member join` ended while it waited for its `Admit`. The `Admit` confirmed, no Join followed, and no deposit was signed. Nothing reported that for `cosigner_lease` blocks.
- **Cause.** Both steps ran in the request's future, which the server drops with the connection. `member bond` likewise burned a lease fee and posted no bond.
- **Fix.** After its checks, a change runs in a task of its own, and the next change waits for it. If the node crashes between the steps, or the Join fails, the `registry` duty fails at the next block. The other admin requests have one effect, or store a payment before they send it.
- **Tests.** `node_finishes_a_join_and_a_bond_whose_commands_were_killed` and `node_that_crashed_after_its_admission_reports_the_missing_join`.
