//! The keys and nonces of the accounts that a schedule uses.

use std::collections::HashMap;

use anyhow::{Context as _, ensure};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use rayon::prelude::*;
use tovana_client::api::MAX_LISTED_ACCOUNTS;
use tovana_client::{Client, Devnet};
use tovana_protocol::{Action, Address, Amount, NetworkId, SecretKey, SignedAction};

use super::nonces::Nonces;
use super::{Request, RequestKind};

/// Deriving a key costs as much as signing, and keeping one costs 300 bytes.
const MIN_REQUESTS_TO_CACHE_KEY: u8 = 8;
const CONCURRENT_READ_COUNT: usize = 16;

/// Indexed by devnet account index. Entries of unused accounts are zero.
pub(super) struct Accounts {
    devnet: Devnet,
    network_id: NetworkId,
    addresses: Vec<Address>,
    pub nonces: Nonces,
    keys: HashMap<u64, SecretKey>,
}

/// For each account, `None` if it is unused, or else its saturated number of requests.
type Usage = Vec<Option<u8>>;

impl Accounts {
    /// Derives the keys and reads the nonces in advance, so that neither counts as latency. Also
    /// returns the account and amount of each deposit.
    pub async fn prepare(
        client: &Client,
        requests: impl Iterator<Item = Request> + Send + 'static,
    ) -> anyhow::Result<(Self, Vec<(u64, Amount)>)> {
        let (devnet, network_id) = (get_devnet(client)?, *client.get_network_id());
        let derive_accounts = move || {
            let (usage, deposits) = scan_requests(requests, devnet.account_count)?;
            anyhow::Ok((Self::derive(devnet, network_id, &usage), usage, deposits))
        };
        let (accounts, usage, deposits) = tokio::task::spawn_blocking(derive_accounts).await??;
        let senders: Vec<_> = (0..usage.len()).filter(|&index| usage[index] > Some(0)).collect();
        let reads: Vec<_> = (senders.chunks(MAX_LISTED_ACCOUNTS))
            .map(|indexes| accounts.read_nonces(client, indexes))
            .collect();
        stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect::<()>().await?;
        Ok((accounts, deposits))
    }

    fn derive(devnet: Devnet, network_id: NetworkId, usage: &Usage) -> Self {
        let derive_key = |index: usize| devnet.derive_account_key(index as u64);
        let derive_address = |(index, count): (usize, &Option<u8>)| {
            count.map_or(Address([0; 32]), |_| derive_key(index).get_address())
        };
        let busy_indexes = (0..usage.len())
            .into_par_iter()
            .filter(|&index| usage[index] >= Some(MIN_REQUESTS_TO_CACHE_KEY));
        Self {
            devnet,
            network_id,
            addresses: usage.par_iter().enumerate().map(derive_address).collect(),
            nonces: Nonces::new(usage.len()),
            keys: busy_indexes.map(|index| (index as u64, derive_key(index))).collect(),
        }
    }

    async fn read_nonces(&self, client: &Client, indexes: &[usize]) -> anyhow::Result<()> {
        let addresses = indexes.iter().map(|&index| self.addresses[index]).collect();
        let nonces =
            client.list_nonces(&addresses).await.context("cannot read the senders' nonces")?;
        for (&index, nonce) in indexes.iter().zip(nonces) {
            self.nonces.set_next(index as u64, nonce);
        }
        Ok(())
    }

    pub fn get_address(&self, index: u64) -> Address {
        self.addresses[index as usize]
    }

    pub fn sign_action(&self, index: u64, nonce: u64, action: Action) -> SignedAction {
        let sign = |key| SignedAction::sign(&self.network_id, key, nonce, action);
        match self.keys.get(&index) {
            Some(key) => sign(key),
            None => sign(&self.devnet.derive_account_key(index)),
        }
    }
}

pub(super) fn get_devnet(client: &Client) -> anyhow::Result<Devnet> {
    let devnet = client.get_network().devnet;
    devnet.context("the network file has no [devnet] section, so it has no accounts to load")
}

fn scan_requests(
    requests: impl Iterator<Item = Request>,
    account_count: u64,
) -> anyhow::Result<(Usage, Vec<(u64, Amount)>)> {
    let (mut usage, mut deposits) = (vec![None; account_count as usize], Vec::new());
    let mut add_requests = |index: u64, count: u8| {
        ensure!(index < account_count, "account index is {index}; the devnet has {account_count}");
        let total: &mut u8 = usage[index as usize].get_or_insert(0);
        *total = total.saturating_add(count);
        Ok(())
    };
    for request in requests {
        add_requests(request.sender, 1)?;
        match request.kind {
            RequestKind::Transfer { recipient } => add_requests(recipient, 0)?,
            RequestKind::Deposit => deposits.push((request.sender, request.amount)),
            RequestKind::Withdraw => {}
        }
    }
    Ok((usage, deposits))
}
