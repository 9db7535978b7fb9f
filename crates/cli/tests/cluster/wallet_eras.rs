//! Repeated commands of a wallet whose network has upgraded.

use std::time::Duration;

use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_node::genesis::build_era_2_parameters;
use tovana_protocol::Amount;

use crate::support::Fixture;
use crate::wallet_repeats::Case;

#[tokio::test(flavor = "multi_thread")]
async fn large_withdrawal_of_era_1_is_paid_once_and_an_exit_blocks_no_payroll() {
    let fixture = Fixture::acquire_era_1().await;
    let config = fixture.options.build_devnet_config();
    let amount = config.parameters.max_vault_amount.0 * 3 / 2;
    let (block_interval, starting_balance) = (Some(Duration::from_millis(100)), Amount(3 * amount));
    let config = DevnetConfig { block_interval, account_count: 1, starting_balance, ..config };
    let devnet = Devnet::start(config).await.unwrap();
    let case = Case::create(&devnet, 0).await;
    let withdraw = ["withdraw", &amount.to_string(), "--to", &case.derive_destination(0)];
    case.first.store_command(&withdraw).await;
    devnet.base_admin.set_block_interval(None).await.unwrap();
    case.first.kill_at_event(&withdraw, "acknowledged").await;
    devnet.base_admin.set_block_interval(block_interval).await.unwrap();
    devnet.upgrade_network(build_era_2_parameters()).await.unwrap();

    case.first.run_wallet(&withdraw).await;
    assert_eq!(case.list_base_payments(0).await, [amount]);
    case.first.run_wallet(&["exit", "5000"]).await;
    let payroll = ["send", &case.write_rows("recipient", &[(0, 700), (1, 700)]), "--name=may"];
    assert_eq!(case.first.run_wallet(&payroll).await["paid_count"], 2);
}
