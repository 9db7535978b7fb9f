//! Opens the node's record stores, scrubs them, and reports their health.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use tokio::sync::watch;
use tokio::time::sleep;
use tovana_protocol::{Address, NetworkId};
use tovana_storage::{FileSystem, MirrorConfig, Scrubber, Store, StoreError};

use crate::health::Duty;
use crate::{Config, Guard, NodeKind, Service};

const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// Opens the store of this node's own records. The state of the mirror never makes it fail.
pub(crate) fn open_store(config: &Config, owner: (NetworkId, Address)) -> anyhow::Result<Store> {
    let build_config = |directory: &Path, is_mountable| {
        let disk = Arc::new(FileSystem::new(std::path::absolute(directory)?));
        anyhow::Ok(MirrorConfig { disk, owner, is_mountable })
    };
    let mirror = match (&config.mirror_directory, config.kind) {
        (Some(directory), _) => {
            // Only now does the data directory exist, so that its symbolic links resolve.
            check_separate(directory, &config.data_directory)?;
            Some(build_config(directory, true)?)
        }
        (None, NodeKind::Watcher) => {
            let directory = create_default_mirror(&config.data_directory, owner.0)?;
            tracing::warn!(
                ?directory,
                "mirror_dir is not set, so the mirror is on the same device as data_dir"
            );
            Some(build_config(&directory, false)?)
        }
        (None, NodeKind::Operator) => None,
    };
    Ok(Store::open(create_disk(&config.data_directory.join("records"))?, mirror))
}

/// Opens the store of what this node holds for others. It needs no mirror, being a copy itself.
pub(crate) fn open_peer_store(config: &Config) -> anyhow::Result<Store> {
    Ok(Store::open(create_disk(&config.data_directory.join("peer-records"))?, None))
}

pub(crate) fn create_disk(directory: &Path) -> anyhow::Result<Arc<FileSystem>> {
    (FileSystem::create(directory).map(Arc::new))
        .with_context(|| format!("cannot create directory {}", directory.display()))
}

/// Compares the paths without resolving `mirror_directory`, whose volume may be unresponsive.
pub(crate) fn check_separate(mirror_directory: &Path, data_directory: &Path) -> anyhow::Result<()> {
    let mirror_directory = std::path::absolute(mirror_directory)?;
    let is_inside = |parent: &PathBuf| {
        mirror_directory.strip_prefix(parent).is_ok_and(|rest| !rest.starts_with(".."))
    };
    anyhow::ensure!(
        ![std::path::absolute(data_directory), data_directory.canonicalize()]
            .iter()
            .flatten()
            .any(is_inside),
        "mirror_dir {} is inside data_dir {}, and would be lost with it",
        mirror_directory.display(),
        data_directory.display()
    );
    Ok(())
}

/// Prefers `DATA_DIR.mirror`, which outlasts the deletion of the data directory and its restore
/// from an old backup. The parent may be read-only, or a small volume that holds only mount points.
fn create_default_mirror(data_directory: &Path, network_id: NetworkId) -> anyhow::Result<PathBuf> {
    let data_directory = data_directory.canonicalize()?;
    let sibling = data_directory.with_added_extension("mirror").join(network_id.to_string());
    let nested = data_directory.join("mirror");
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    if !nested.exists()
        && data_directory.parent().and_then(get_device) == get_device(&data_directory)
        && FileSystem::create(&sibling).is_ok()
    {
        return Ok(sibling);
    }
    create_disk(&nested).map(|_| nested)
}

pub(crate) fn build_services(_: &Guard) -> Vec<Service> {
    vec![Service::from_task("store", maintain_stores)]
}

async fn maintain_stores(guard: Guard) -> anyhow::Result<()> {
    let last_tick = watch::Sender::new(Ok(()));
    // A tick that fills a new mirror takes long, so reports do not wait for ticks.
    let report_health = async {
        loop {
            sleep(TICK_INTERVAL).await;
            let tick_result = last_tick.borrow().clone();
            guard.health.report(Duty::Store, guard.store.check_primary().and(tick_result));
            guard.health.report(Duty::Mirror, guard.store.check_mirror());
        }
    };
    tokio::select! {
        never = report_health => never,
        result = scrub_store(&guard.store, |result| _ = last_tick.send_replace(result)) => result,
        // The owner of a lost copy sends it again.
        result = scrub_store(&guard.peer_store, drop) => result,
    }
}

async fn scrub_store(
    store: &Store,
    handle_result: impl Fn(Result<(), StoreError>),
) -> anyhow::Result<()> {
    let mut scrubber = Scrubber::new(store.clone(), rand::random::<u32>() as usize);
    loop {
        let result;
        (result, scrubber) =
            tokio::task::spawn_blocking(|| (scrubber.run_tick(), scrubber)).await?;
        handle_result(result);
        sleep(TICK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_default_mirror_is_nested_only_if_the_sibling_cannot_be_created() {
        let (root, network_id) = (tempfile::tempdir().unwrap(), NetworkId([1; 32]));
        let root = root.path().canonicalize().unwrap();
        let [first, second] = ["first", "second"].map(|name| root.join(name));
        [&first, &second].into_iter().try_for_each(fs::create_dir).unwrap();
        fs::write(root.join("second.mirror"), "").unwrap();
        let create = |directory| create_default_mirror(directory, network_id).unwrap();
        assert!(create(&first).starts_with(root.join("first.mirror")));
        assert_eq!(create(&second), second.join("mirror"));
    }

    #[test]
    fn a_configured_mirror_inside_the_data_directory_is_refused() {
        let data_directory = tempfile::tempdir().unwrap();
        let check = |name| check_separate(&data_directory.path().join(name), data_directory.path());
        assert!(check("mirror").unwrap_err().to_string().contains("is inside data_dir"));
        check("../mirror").unwrap();
    }
}
