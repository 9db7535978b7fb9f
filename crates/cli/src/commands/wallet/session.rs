//! The options of one wallet command, resolved into files, keys and a client.

use std::fs::File;
use std::io::{self, IsTerminal as _};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use tovana_client::{Client, Network, Wallet};
use tovana_keys::Keys;
use tovana_node::genesis::NETWORK_FILE_NAME;

use super::Options;
use super::base_coins::list_reserved_coins;
use super::console::Console;
use super::era::apply_stored_era;
use super::hints::Hints;
use super::key_file::KeyFile;
use super::registry::{refresh_registry, restore_registry};
use super::store::Store;
use crate::files::{read_json, read_passphrase_file};

const PASSPHRASE_VARIABLE: &str = "TOVANA_PASSPHRASE";
const LOCK_NOTICE_DELAY: Duration = Duration::from_secs(1);

pub struct Session {
    pub console: Console,
    pub directory: PathBuf,
    options: Options,
    /// The command's one client, and the hints that it started with.
    client: OnceLock<(Client, Hints)>,
}

impl Session {
    pub(super) fn new(options: Options) -> anyhow::Result<Self> {
        let default_directory = || Some(std::env::home_dir()?.join(".tovana/wallet"));
        let directory = options.directory.clone().or_else(default_directory);
        Ok(Self {
            console: Console { uses_json: options.json, skips_confirmation: options.yes },
            directory: directory.context("there is no home directory; pass --wallet DIR")?,
            options,
            client: OnceLock::new(),
        })
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.directory.join("key.json")
    }

    pub fn load_key_file(&self) -> anyhow::Result<KeyFile> {
        let (path, directory) = (self.get_key_path(), self.directory.display());
        ensure!(
            path.exists(),
            "{directory} has no wallet; run `tovana wallet new`, or pass --wallet DIR"
        );
        read_json(&path)
    }

    /// Returns the network that `--network` names, if it names one.
    pub fn load_given_network(&self) -> anyhow::Result<Option<Network>> {
        Ok(self.options.network.as_deref().map(Network::load).transpose()?)
    }

    /// Falls back on the network that `wallet new` stored.
    pub fn find_network(&self) -> anyhow::Result<Option<Network>> {
        let stored_path = Some(self.directory.join(NETWORK_FILE_NAME)).filter(|path| path.exists());
        let path = self.options.network.as_deref().or(stored_path.as_deref());
        Ok(path.map(Network::load).transpose()?.map(|it| apply_stored_era(self, it)))
    }

    pub fn load_network(&self) -> anyhow::Result<Network> {
        self.find_network()?
            .context("no network is set; pass --network FILE, or set TOVANA_NETWORK")
    }

    pub fn get_client(&self) -> anyhow::Result<Client> {
        if let Some((client, _)) = self.client.get() {
            return Ok(client.clone());
        }
        let client = Client::new(self.load_network()?)?.with_strict_timeout(self.options.timeout);
        for &digest in &self.options.trust_committee {
            client.get_verifier().trust_committee(digest);
        }
        restore_registry(&client, &self.open_store(&client));
        let hints = Hints::load_into(&client, &self.open_store(&client));
        Ok(self.client.get_or_init(|| (client, hints)).0.clone())
    }

    /// Like [`Self::get_client`], but first finds a near operator if the wallet remembers none,
    /// and reads the watcher registry if its copy is old.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let client = self.get_client()?;
        if client.get_preferred_operator().is_none() && self.get_key_path().exists() {
            client.select_near_operator().await;
        }
        if self.get_key_path().exists() {
            refresh_registry(&client, &self.open_store(&client)).await;
        }
        Ok(client)
    }

    pub fn save_hints(&self) {
        if let Some((client, hints)) = self.client.get().filter(|_| self.get_key_path().exists())
            && let Err(error) = hints.save_from(client, &self.open_store(client))
        {
            tracing::debug!("cannot save the network hints: {error:#}");
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.options.timeout
    }

    /// Like [`Store::lock`], but tells the user about a long wait.
    pub async fn lock_store(&self, store: &Store) -> anyhow::Result<File> {
        let mut lock = pin!(store.lock());
        if let Ok(result) = tokio::time::timeout(LOCK_NOTICE_DELAY, &mut lock).await {
            return result;
        }
        let text = "Waiting for another command that uses this wallet.";
        self.console.print_progress(&serde_json::json!({ "event": "waiting_for_lock" }), text);
        lock.await
    }

    pub fn open_store(&self, client: &Client) -> Store {
        let network_id = client.get_network_id().to_string();
        Store::new(self.directory.join(format!("network-{network_id:.16}")))
    }

    pub fn open_wallet(&self) -> anyhow::Result<(Wallet, Store)> {
        let key_file = self.load_key_file()?;
        let client = self.get_client()?;
        let store = self.open_store(&client);
        Ok((build_wallet(client, store.clone(), &key_file, self.unlock_seed(&key_file)?), store))
    }

    pub fn unlock_seed(&self, key_file: &KeyFile) -> anyhow::Result<[u8; 32]> {
        key_file.decrypt_seed(&self.read_passphrase(key_file)?)
    }

    /// Runs `request` while the key is derived from the passphrase, which takes about as long.
    pub async fn open_wallet_during<T>(
        &self,
        request: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(Wallet, T)> {
        let (key_file, client) = (self.load_key_file()?, self.get_client()?);
        let (passphrase, store) = (self.read_passphrase(&key_file)?, self.open_store(&client));
        let wallet = tokio::task::spawn_blocking(move || {
            key_file
                .decrypt_seed(&passphrase)
                .map(|seed| build_wallet(client, store, &key_file, seed))
        });
        tokio::try_join!(async { wallet.await? }, request)
    }

    fn read_passphrase(&self, key_file: &KeyFile) -> anyhow::Result<String> {
        if !key_file.has_passphrase {
            return Ok(String::new());
        }
        self.read_given_passphrase()?.map_or_else(|| prompt_secret("Passphrase: "), Ok)
    }

    pub fn read_given_passphrase(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.options.passphrase_file else {
            return Ok(std::env::var(PASSPHRASE_VARIABLE).ok());
        };
        read_passphrase_file(path).map(Some)
    }
}

pub fn build_wallet(client: Client, store: Store, key_file: &KeyFile, seed: [u8; 32]) -> Wallet {
    let wallet = Wallet::new(client, Keys::from_seed(seed))
        .with_reserved_coins(move || list_reserved_coins(&store).map_err(io::Error::other));
    if key_file.has_descriptor_address { wallet.with_descriptor_key() } else { wallet }
}

/// Reads a line from the terminal, without echo.
pub fn prompt_secret(prompt: &str) -> anyhow::Result<String> {
    ensure!(
        io::stdin().is_terminal(),
        "a passphrase is needed, and there is no terminal; set {PASSPHRASE_VARIABLE}, or pass \
         --passphrase-file FILE"
    );
    Ok(rpassword::prompt_password(prompt)?)
}
