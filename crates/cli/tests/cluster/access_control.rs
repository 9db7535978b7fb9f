//! Peers are authenticated, admin routes are off the public ports, and keys are private.

use std::os::unix::fs::PermissionsExt as _;
use std::time::Duration;

use reqwest::StatusCode;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_node::peer_requests::GetHighestReservation;
use tovana_protocol::{FormatVersion, NetworkId, SecretKey, encode};
use tovana_transport::peer::{PeerError, Peers};

use crate::support::Fixture;

const OPERATOR: NodeId = NodeId::Operator(0);
const WATCHER: NodeId = NodeId::Watcher(0);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const BASE_ADMIN_PATHS: &[&str] =
    &["/mine", "/schedule", "/reorg", "/congestion", "/drop", "/faucet"];
const NODE_ADMIN_PATHS: &[&str] = &[
    "/metrics",
    "/status",
    "/membership",
    "/membership/network",
    "/membership/changes",
    "/membership/application",
    "/membership/approvals",
];

#[tokio::test(flavor = "multi_thread")]
async fn peers_admin_routes_and_keys_are_protected() {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(fixture.options.build_devnet_config()).await.unwrap();
    check_peer_authentication(&devnet).await;
    check_admin_token(&devnet).await;
    for (node, paths) in [
        (NodeId::Base, BASE_ADMIN_PATHS),
        (OPERATOR, NODE_ADMIN_PATHS),
        (WATCHER, NODE_ADMIN_PATHS),
    ] {
        check_admin_routes(&devnet, node, paths).await;
    }
    // The broadcast store holds the keys of anchors.
    for path in [
        "base/base.key",
        "operator-0/node.key",
        "watcher-0/node.key",
        "watcher-0/data/admin.token",
        "watcher-0/data/broadcasts",
    ] {
        let mode = devnet.config.directory.join(path).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path} has mode {mode:o}");
    }
}

async fn check_peer_authentication(devnet: &Devnet) {
    let url = devnet.get_api_url(WATCHER);
    let call = async |network_id, key, recipient| {
        let (peers, recipient) = (Peers::new(network_id, key), devnet.get_address(recipient));
        peers.insert(recipient, &url, None);
        match peers.call(&recipient, &GetHighestReservation, CALL_TIMEOUT).await {
            Ok(_) => StatusCode::OK.as_u16(),
            Err(PeerError::Refused { status, .. }) => status,
            Err(error) => panic!("{error}"),
        }
    };
    let network_id = devnet.network.genesis.compute_network_id();
    let key = devnet.config.derive_keys(OPERATOR).identity;
    assert_eq!(call(network_id, key.clone(), WATCHER).await, StatusCode::OK);
    assert_eq!(
        call(network_id, SecretKey::from_seed([7; 32]), WATCHER).await,
        StatusCode::FORBIDDEN
    );
    assert_eq!(call(NetworkId([7; 32]), key.clone(), WATCHER).await, StatusCode::UNAUTHORIZED);
    assert_eq!(call(network_id, key.clone(), NodeId::Operator(1)).await, StatusCode::UNAUTHORIZED);

    let unsigned_frame = encode(&(FormatVersion::V1, key.get_address(), [1u8; 64]));
    let request = reqwest::Client::new().post(format!("{url}/v1/peer/highest-reservation"));
    let response = request.body(unsigned_frame).send().await.unwrap();
    assert_eq!(response.status(), StatusCode::UNAUTHORIZED);
}

async fn check_admin_token(devnet: &Devnet) {
    let address = devnet.get_listen_addresses(OPERATOR).admin;
    let read_token = |node| {
        let path = devnet.config.get_data_directory(node).join("admin.token");
        std::fs::read_to_string(path).unwrap().trim().to_owned()
    };
    // The empty body is refused only after the token has passed.
    for (token, expected) in [
        (String::new(), StatusCode::UNAUTHORIZED),
        (read_token(WATCHER), StatusCode::UNAUTHORIZED),
        (read_token(OPERATOR), StatusCode::UNSUPPORTED_MEDIA_TYPE),
    ] {
        for path in ["changes", "application", "approvals"] {
            let request =
                reqwest::Client::new().post(format!("http://{address}/membership/{path}"));
            assert_eq!(request.bearer_auth(&token).send().await.unwrap().status(), expected);
        }
    }
}

/// A GET of a route that takes POST gets 405, so 404 means that the port has no such route.
async fn check_admin_routes(devnet: &Devnet, node: NodeId, paths: &[&str]) {
    let addresses = devnet.get_listen_addresses(node);
    for path in paths {
        let is_served = async |address| {
            let response = reqwest::get(format!("http://{address}{path}")).await.unwrap();
            response.status() != StatusCode::NOT_FOUND
        };
        assert!(is_served(addresses.admin).await, "the admin port of {node} lacks {path}");
        assert!(!is_served(addresses.api).await, "the public port of {node} serves {path}");
    }
}
