//! Stores other nodes' backups: one directory for each owner, one file for each channel.

use std::fs::{self, DirEntry};
use std::path::PathBuf;

use anyhow::ensure;
use axum::Router;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, FormatVersion, decode, encode};
use tovana_storage::{FileAccess, list_directory, write_file_atomically};

use super::{Backup, FetchBackup, ListBackups};
use crate::{Guard, peer};
use tovana_transport::run_blocking;

const MAX_BYTES_PER_OWNER: u64 = 1 << 30;
const MAX_BACKUPS_PER_OWNER: usize = 8_192;

pub fn build_routes(guard: &Guard) -> Router {
    let store = async |guard: Guard, owner, backup: Backup| {
        run_blocking(&guard, move |guard| store_backup(guard, &owner, &backup)).await
    };
    let list = async |guard: Guard, owner, ListBackups| {
        run_blocking(&guard, move |guard| list_backups(guard, &owner)).await
    };
    let fetch = async |guard: Guard, owner, FetchBackup(id)| {
        let bytes = tokio::fs::read(get_directory(&guard, &owner).join(id.to_string())).await?;
        let (FormatVersion::V1, backup) = decode(&bytes)?;
        Ok(backup)
    };
    peer::route(guard, store).merge(peer::route(guard, list)).merge(peer::route(guard, fetch))
}

fn store_backup(guard: &Guard, owner: &Address, backup: &Backup) -> anyhow::Result<()> {
    let files = list_directory(&get_directory(guard, owner))?;
    let sizes = files.iter().filter_map(|file| Some(file.metadata().ok()?.len()));
    let (file_count, byte_count) = (files.len(), sizes.sum::<u64>());
    ensure!(
        file_count < MAX_BACKUPS_PER_OWNER && byte_count < MAX_BYTES_PER_OWNER,
        "{owner} has reached its limit, with {file_count} backups of {byte_count} bytes"
    );
    let directory = get_directory(guard, owner);
    fs::create_dir_all(&directory)?;
    let bytes = encode(&(FormatVersion::V1, backup));
    let path = directory.join(backup.id.to_string());
    Ok(write_file_atomically(&path, FileAccess::Public, |file| file.write_all(&bytes))?)
}

fn list_backups(guard: &Guard, owner: &Address) -> anyhow::Result<Vec<ChannelId>> {
    let parse_id = |file: &DirEntry| file.file_name().to_str()?.parse().ok().map(ChannelId);
    Ok(list_directory(&get_directory(guard, owner))?.iter().filter_map(parse_id).collect())
}

fn get_directory(guard: &Guard, owner: &Address) -> PathBuf {
    guard.channels.get_directory().join(owner.to_string())
}
