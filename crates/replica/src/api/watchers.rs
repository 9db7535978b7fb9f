//! The cosigning watchers' own `Join` and `Leave` actions, from which a wallet learns who must sign
//! its vaults without trusting a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::routing::{MethodRouter, get};
use parking_lot::Mutex;
use tovana_api::MAX_WATCHER_ACTIONS;
use tovana_api::server::{ApiResult, Json};
use tovana_ledger::Queries;
use tovana_protocol::{Action, Address, Operation, Role, SignedAction};

use crate::chain::Chain;
use crate::client_pools::LOOKUPS;
use crate::segment::Position;
use crate::store::{Direction, Index};
use crate::{Replica, StoreError, View};

/// Each of a watcher's operations is read from the log once.
#[derive(Default)]
struct WatcherActions {
    /// For each watcher, the first position that has not been read.
    cursors: BTreeMap<Address, u64>,
    actions: BTreeMap<Position, SignedAction>,
    /// Positions repeat after a rollback.
    rollback_count: u64,
}

pub fn build_route() -> MethodRouter<Replica> {
    get(list_actions).layer(Extension(Arc::<Mutex<WatcherActions>>::default()))
}

async fn list_actions(
    State(replica): State<Replica>,
    Extension(cache): Extension<Arc<Mutex<WatcherActions>>>,
) -> ApiResult<Vec<SignedAction>> {
    let read = move |chain: &Chain, index: &Index, view: &View| {
        let mut cache = cache.lock();
        cache.read_new_actions(chain, index, view)?;
        Ok(cache.actions.values().take(MAX_WATCHER_ACTIONS).cloned().collect())
    };
    Ok(Json(replica.chain.read_index(&LOOKUPS, read).await?))
}

impl WatcherActions {
    fn read_new_actions(
        &mut self,
        chain: &Chain,
        index: &Index,
        view: &View,
    ) -> Result<(), StoreError> {
        let rollback_count = chain.metrics.rollbacks.get();
        if rollback_count != self.rollback_count {
            *self = Self { rollback_count, ..Self::default() };
        }
        let end = Position::new(chain.count_irrevocable_segments(view)?, 0);
        let members = view.state.list_members().map(|record| record.member);
        for watcher in members.filter(|member| member.role == Role::CosigningWatcher) {
            let cursor = self.cursors.entry(watcher.address).or_default();
            let unread = *cursor..end.0.max(*cursor);
            for position in index.list_positions(&watcher.address, Direction::Sent, unread) {
                let position = position?;
                if let Operation::Signed(signed) = chain.read_operation(position)?
                    && signed.sender == watcher.address
                    && matches!(signed.action, Action::Join(_) | Action::Leave)
                {
                    self.actions.insert(position, signed);
                }
                *cursor = position.0 + 1;
            }
        }
        Ok(())
    }
}
