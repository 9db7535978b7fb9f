//! The keys and nonces of the accounts that a schedule uses.

use anyhow::{Context as _, ensure};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use rayon::prelude::*;
use tovana_client::RandomizedSigner;
use tovana_client::api::MAX_LISTED_ACCOUNTS;
use tovana_client::{Client, Devnet};
use tovana_protocol::{Action, Address, Amount, NetworkId, SignedAction};

use super::nonces::Nonces;
use super::{Request, RequestKind};

const CONCURRENT_READ_COUNT: usize = 16;

/// Indexed by devnet account index.
pub(super) struct Accounts {
    network_id: NetworkId,
    /// `None` for an account that the schedule does not use.
    signers: Vec<Option<RandomizedSigner>>,
    pub nonces: Nonces,
}

/// The account index and the amount of each deposit.
type Deposits = Vec<(u64, Amount)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    Unused,
    Recipient,
    Sender,
}

impl Accounts {
    /// Derives the keys and reads the nonces in advance, so that neither counts as latency.
    pub async fn prepare(
        client: &Client,
        requests: impl Iterator<Item = Request> + Send + 'static,
    ) -> anyhow::Result<(Self, Deposits)> {
        let (devnet, network_id) = (get_devnet(client)?, *client.get_network_id());
        let derive_accounts = move || {
            let (usage, deposits) = scan_requests(requests, devnet.account_count)?;
            anyhow::Ok((Self::derive(devnet, network_id, &usage), usage, deposits))
        };
        let (accounts, usage, deposits) = tokio::task::spawn_blocking(derive_accounts).await??;
        let is_sender = |index: &usize| usage[*index] == Usage::Sender;
        let senders: Vec<_> = (0..usage.len()).filter(is_sender).collect();
        let reads: Vec<_> = (senders.chunks(MAX_LISTED_ACCOUNTS))
            .map(|indexes| accounts.read_nonces(client, indexes))
            .collect();
        stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect::<()>().await?;
        Ok((accounts, deposits))
    }

    fn derive(devnet: Devnet, network_id: NetworkId, usage: &[Usage]) -> Self {
        let derive_signer = |(index, usage): (usize, &Usage)| {
            (*usage != Usage::Unused)
                .then(|| RandomizedSigner::new(&devnet.derive_account_key(index as u64)))
        };
        let signers = usage.par_iter().enumerate().map(derive_signer).collect();
        Self { network_id, signers, nonces: Nonces::new(usage.len()) }
    }

    async fn read_nonces(&self, client: &Client, indexes: &[usize]) -> anyhow::Result<()> {
        let addresses = indexes.iter().map(|&index| self.get_address(index as u64)).collect();
        let nonces =
            client.list_nonces(&addresses).await.context("cannot read the senders' nonces")?;
        for (&index, nonce) in indexes.iter().zip(nonces) {
            self.nonces.set_next(index as u64, nonce);
        }
        Ok(())
    }

    pub fn get_address(&self, index: u64) -> Address {
        self.get_signer(index).get_address()
    }

    pub fn sign_action(&self, index: u64, nonce: u64, action: Action) -> SignedAction {
        self.get_signer(index).sign_action(&self.network_id, nonce, action)
    }

    fn get_signer(&self, index: u64) -> &RandomizedSigner {
        self.signers[index as usize].as_ref().expect("the schedule uses the account")
    }
}

pub(super) fn get_devnet(client: &Client) -> anyhow::Result<Devnet> {
    let devnet = client.get_network().devnet;
    devnet.context("the network file has no [devnet] section, so it has no accounts to load")
}

fn scan_requests(
    requests: impl Iterator<Item = Request>,
    account_count: u64,
) -> anyhow::Result<(Vec<Usage>, Deposits)> {
    let (mut usage, mut deposits) = (vec![Usage::Unused; account_count as usize], Vec::new());
    let mut record_usage = |index: u64, role: Usage| {
        ensure!(index < account_count, "account index is {index}; the devnet has {account_count}");
        usage[index as usize] = role.max(usage[index as usize]);
        Ok(())
    };
    for request in requests {
        record_usage(request.sender, Usage::Sender)?;
        match request.kind {
            RequestKind::Transfer { recipient } => record_usage(recipient, Usage::Recipient)?,
            RequestKind::Deposit => deposits.push((request.sender, request.amount)),
            RequestKind::Withdraw => {}
        }
    }
    Ok((usage, deposits))
}
