# The helper wallet of a joint gateway could spend what customers paid

- **Found by** a model that did not write the code.
- **Symptom.** The helper, run as an ordinary gateway, swept a customer's payment into its own account with no signer.
- **Cause.** A customer's key comes from the helper's seed, and customers lacked the refusal that links and deposits
  had.
- **Fix.** `check_unshared_key` guards all three. Customers that are already stored are still swept into the joint
  account.
- **Cost.** A joint gateway has no customers. They belong at the gateway of an ordinary wallet.
- **Tests.** `test_joint_gateway_gives_out_no_address_of_its_own_seed`.
