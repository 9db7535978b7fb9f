//! Where the two trees of a state keep their cold records.

use std::io;
use std::path::Path;

use tovana_ledger::{is_cold_record, list_old_block_keys};
use tovana_state::{ColdError, ColdPolicy, ColdStore, Tree};

use crate::State;

const LEDGER_POLICY: ColdPolicy = ColdPolicy::new(is_cold_record, list_old_block_keys);
/// Each height writes the few records that it reads often, which makes them resident again.
const RECORDS_POLICY: ColdPolicy = ColdPolicy::new(|_| true, |_| Vec::new());

/// The stores of the ledger and of settlement's own records. The default keeps both in memory.
#[derive(Clone, Default)]
pub struct ColdStores(Option<[ColdStore; 2]>);

impl ColdStores {
    /// Uses two subdirectories of `directory`, and of `mirror_directory`.
    pub fn open(directory: &Path, mirror_directory: Option<&Path>) -> io::Result<Self> {
        Self::open_with_batch_size(directory, mirror_directory, LEDGER_POLICY.min_batch_size)
    }

    /// An eviction waits for `min_batch_size` new entries.
    pub fn open_with_batch_size(
        directory: &Path,
        mirror_directory: Option<&Path>,
        min_batch_size: u64,
    ) -> io::Result<Self> {
        let open_store = |name, policy| {
            let store =
                ColdStore::open(directory.join(name), ColdPolicy { min_batch_size, ..policy })?;
            Ok::<_, io::Error>(match mirror_directory {
                Some(mirror_directory) => store.with_mirror(mirror_directory.join(name)),
                None => store,
            })
        };
        let ledger = open_store("cold-ledger", LEDGER_POLICY)?;
        Ok(Self(Some([ledger, open_store("cold-settlement", RECORDS_POLICY)?])))
    }

    /// Calls `work` for each store, and returns the first error.
    pub fn maintain_stores(&self, work: impl Fn(&ColdStore) -> io::Result<()>) -> io::Result<()> {
        self.0.iter().flatten().map(work).fold(Ok(()), Result::and)
    }

    pub fn check_health(&self) -> Result<(), ColdError> {
        self.0.iter().flatten().try_for_each(ColdStore::check_health)
    }

    /// Returns an empty ledger and empty records, for the snapshots that are related to them.
    pub fn create_trees(&self) -> [Tree; 2] {
        self.0
            .as_ref()
            .map(|stores| stores.each_ref().map(ColdStore::create_tree))
            .unwrap_or_default()
    }

    pub(crate) fn attach_state(&self, mut state: State) -> State {
        for (tree, store) in state.get_trees_mut().into_iter().zip(self.0.iter().flatten()) {
            *tree = std::mem::take(tree).with_cold_store(store);
        }
        state
    }
}
