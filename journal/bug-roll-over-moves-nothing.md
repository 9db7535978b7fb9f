# `tovana upgrade --roll-over` reported success and moved nothing

Found by a model that did not write the code, on real processes.

- **How it showed.** The successor of a leaver ran the command. It exited with 0, and no vault moved.
- **Cause.** Only a seated signer of a vault has a turn, and the command only set a flag.
- **Fix.** The node refuses if it has no seat, or has signed none of the free vaults of former and leaving members. The error names a signer.
- **Cost.** The command reads every free vault once. A node that signed only some of them moves only those, and `--check` counts the rest.
- **Test.** `member_that_signed_no_vault_of_a_leaver_is_refused`.
