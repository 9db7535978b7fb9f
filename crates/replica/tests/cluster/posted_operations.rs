//! Operations that execute from a base transaction.

use tovana_api::{ErrorCode, route};
use tovana_client::NodeError;
use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::Tag;
use tovana_protocol::{Parameters, encode};

use crate::cluster::{Cluster, wait_for};
use crate::resumption::broadcast_tag;

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operation_that_did_not_execute_gets_nonce_used() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let [executed, failed] = [1, 2].map(|amount| cluster.sign_transfer(0, amount));
    broadcast_tag(&cluster, &Tag::Operations(vec![encode(&executed), encode(&failed)])).await;
    cluster.base.get_admin().mine_blocks(Parameters::default().confirmations + 1).await.unwrap();
    let (replica, sender) = (cluster.get_replica(0), Actor::User(0).get_address());
    wait_for(replica.wait_for_view(|view| view.state.get_account(&sender).nonce == 1)).await;

    let node = cluster.build_client([0]).get_nodes()[0].clone();
    for (operation, expected) in [(executed, "executed_on_base"), (failed, "nonce_used")] {
        let code = wait_for(async {
            loop {
                match node.call(&route::SUBMIT_OPERATION, &[], &operation).await {
                    Err(NodeError::Refused(error)) if error.code == ErrorCode::Unavailable => {}
                    Err(NodeError::Refused(error)) => return error.code,
                    result => panic!("{result:?}"),
                }
            }
        });
        assert_eq!(code.await.to_string(), expected);
    }
}
