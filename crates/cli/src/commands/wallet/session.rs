//! The options of one wallet command, resolved into files, keys and a client.

use std::cell::Cell;
use std::io::{self, IsTerminal as _};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context as _, ensure};
use tovana_client::{Client, Network, Wallet};
use tovana_keys::Keys;
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_wallet::{Engine, SqliteEngine, SqliteStore};

use super::Options;
use super::console::Console;
use super::era::apply_stored_era;
use super::files::{NetworkFiles, create_private_directory};
use super::hints::Hints;
use super::import::import_directory;
use super::key_file::KeyFile;
use super::new_watchers::store_new_watchers;
use super::registry::{refresh_registry, restore_registry};
use super::timer::Timer;
use crate::files::{read_json, read_passphrase_file};

const PASSPHRASE_VARIABLE: &str = "TOVANA_PASSPHRASE";

pub struct Session {
    pub console: Console,
    pub directory: PathBuf,
    pub timer: Timer,
    options: Options,
    /// The command's one client, and the hints that it started with.
    client: OnceLock<(Client, Hints)>,
    has_new_registry: Cell<bool>,
}

impl Session {
    pub(super) fn new(options: Options) -> anyhow::Result<Self> {
        // A wrong path is an error even in a command that does not read the file.
        for (option, path) in
            [("--passphrase-file", &options.passphrase_file), ("--network", &options.network)]
        {
            if let Some(path) = path {
                ensure!(path.exists(), "{option} is {}, which does not exist", path.display());
            }
        }
        let default_directory = || Some(std::env::home_dir()?.join(".tovana/wallet"));
        let directory = options.directory.clone().or_else(default_directory);
        Ok(Self {
            console: Console { uses_json: options.json, skips_confirmation: options.yes },
            directory: directory.context("there is no home directory; pass --wallet DIR")?,
            timer: Timer::new(options.timeout),
            options,
            client: OnceLock::new(),
            has_new_registry: Cell::new(false),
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
        restore_registry(&client, &self.get_files(&client));
        let hints = Hints::load_into(&client, &self.get_files(&client));
        Ok(self.client.get_or_init(|| (client, hints)).0.clone())
    }

    /// Like [`Self::get_client`], but first finds a near operator if the wallet remembers none,
    /// and meanwhile reads the watcher registry if its copy is old.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let client = self.get_client()?;
        if !self.get_key_path().exists() {
            return Ok(client);
        }
        let reach_operator = async {
            if client.get_preferred_operator().is_none() {
                return client.select_near_operator().await;
            }
            let client = client.clone();
            tokio::spawn(async move { client.connect_preferred_operator().await });
        };
        let files = self.get_files(&client);
        let ((), is_read) = tokio::join!(reach_operator, refresh_registry(&client, &files));
        self.has_new_registry.update(|has_read| has_read || is_read);
        Ok(client)
    }

    /// Stores what later commands need. It runs after the result is printed.
    pub async fn save_caches(&self) {
        if let Some((client, _)) = self.client.get().filter(|_| self.has_new_registry.get())
            && let Err(error) = store_new_watchers(self, client).await
        {
            tracing::debug!("cannot store the new watchers: {error:#}");
        }
        if let Some((client, hints)) = self.client.get().filter(|_| self.get_key_path().exists())
            && let Err(error) = hints.save_from(client, &self.get_files(client))
        {
            tracing::debug!("cannot save the network hints: {error:#}");
        }
    }

    pub fn get_files(&self, client: &Client) -> NetworkFiles {
        let network_id = client.get_network_id().to_string();
        NetworkFiles { directory: self.directory.join(format!("network-{network_id:.16}")) }
    }

    /// Imports what an earlier release has left in the directory.
    pub async fn open_store(&self) -> anyhow::Result<SqliteStore> {
        self.load_key_file()?;
        let files = self.get_files(&self.get_client()?);
        create_private_directory(&files.directory)?;
        let store = SqliteStore::open(&files.directory)?;
        import_directory(&files, &store).await.with_context(|| {
            format!(
                "cannot import the records of an earlier release in {}",
                files.directory.display()
            )
        })?;
        Ok(store)
    }

    pub async fn open_engine(&self) -> anyhow::Result<SqliteEngine> {
        let key_file = self.load_key_file()?;
        let (passphrase, is_tweaked) =
            (self.read_passphrase(&key_file)?, key_file.has_descriptor_address);
        let seed = tokio::task::spawn_blocking(move || key_file.decrypt_seed(&passphrase));
        let store = self.open_store().await?;
        let wallet = Wallet::new(self.get_client()?, Keys::from_seed(seed.await??));
        Ok(Engine::open(store, if is_tweaked { wallet.with_descriptor_key() } else { wallet }))
    }

    /// Deriving the key from the passphrase takes about as long as connecting.
    pub async fn open_connected_engine(&self) -> anyhow::Result<SqliteEngine> {
        tokio::join!(self.open_engine(), self.timer.run_if(true, self.connect())).0
    }

    pub fn unlock_seed(&self, key_file: &KeyFile) -> anyhow::Result<[u8; 32]> {
        key_file.decrypt_seed(&self.read_passphrase(key_file)?)
    }

    fn read_passphrase(&self, key_file: &KeyFile) -> anyhow::Result<String> {
        if !key_file.has_passphrase {
            return Ok(String::new());
        }
        self.read_given_passphrase()?.map_or_else(|| prompt_secret("Passphrase: "), Ok)
    }

    pub fn has_passphrase_file(&self) -> bool {
        self.options.passphrase_file.is_some()
    }

    pub fn read_given_passphrase(&self) -> anyhow::Result<Option<String>> {
        read_given_passphrase(self.options.passphrase_file.as_deref())
    }
}

/// Without a file, it reads the environment.
pub fn read_given_passphrase(path: Option<&Path>) -> anyhow::Result<Option<String>> {
    let Some(path) = path else { return Ok(std::env::var(PASSPHRASE_VARIABLE).ok()) };
    read_passphrase_file(path).map(Some)
}

pub fn prompt_new_passphrase() -> anyhow::Result<String> {
    let passphrase = prompt_secret("New passphrase: ")?;
    ensure!(passphrase == prompt_secret("Repeat it: ")?, "the passphrases differ");
    Ok(passphrase)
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
