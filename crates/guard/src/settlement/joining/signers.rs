//! Decides whose signatures a snapshot needs, and collects them.
//!
//! A snapshot could name any members, so neither set comes from it. The watchers are those of the
//! registry on the base chain, and the operators those of this node's network file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use futures::future::join_all;
use rand::seq::SliceRandom as _;
use rayon::prelude::*;
use tovana_chain::ToProtocol as _;
use tovana_ledger::Rules;
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::registry::{Registry, RegistryTag, TagContext};
use tovana_protocol::{Address, BaseHeight, Committee, Digest, Genesis, Role};
use tovana_prover::HeightResult;
use tovana_transport::run_blocking;

use super::messages::{GetResults, SignSnapshot, hash_results};
use crate::Guard;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The blocks that are read in parallel, whose registry tags are in memory together.
const BLOCKS_PER_BATCH: u32 = 1_024;

type Responses = BTreeMap<Address, Vec<Digest>>;

/// The watcher registry, computed from the base chain alone.
pub(super) struct RegistryScan {
    registry: Registry,
    height: BaseHeight,
    /// A former cosigning watcher may still sign the Releases of its vaults.
    past_cosigners: BTreeSet<Address>,
}

impl RegistryScan {
    pub fn new(genesis: &Genesis) -> Self {
        let registry = Registry::from_genesis(genesis);
        let members = genesis.list_members(Role::CosigningWatcher).map(|it| it.address);
        let past_cosigners =
            members.chain(registry.list_cosigning().map(|it| it.address)).collect();
        Self { height: registry.get_start_height(), registry, past_cosigners }
    }

    pub fn list_cosigning(&self) -> Vec<Address> {
        self.registry.list_cosigning().map(|entry| entry.address).collect()
    }

    pub fn has_cosigned(&self, address: &Address) -> bool {
        self.past_cosigners.contains(address)
    }

    /// Reads up to the final height. Blocks the thread.
    pub fn read_new_blocks(mut self, guard: &Guard) -> anyhow::Result<Self> {
        let fees = Rules::from_genesis(&guard.genesis).get_fees();
        while let end =
            guard.base.get_finalized_height().min(self.height.add_blocks(BLOCKS_PER_BATCH))
            && end > self.height
        {
            let heights = (self.height.next().0..=end.0).into_par_iter().map(BaseHeight);
            let blocks = heights.map(|height| Ok((height, list_registry_tags(guard, height)?)));
            for (height, tags) in blocks.collect::<anyhow::Result<Vec<_>>>()? {
                let context = TagContext {
                    network_id: &guard.network_id,
                    parameters: &guard.genesis.parameters,
                    standing_fee_per_block: fees.standing_fee_per_block,
                    height,
                };
                for (tag, outputs) in tags {
                    // Anyone can write any tag, and a refused one is a no-op.
                    let _ = self.registry.apply_tag(
                        &context,
                        &tag,
                        &outputs,
                        Address::verify_signature,
                    );
                    self.past_cosigners.extend(self.list_cosigning());
                }
            }
            self.height = end;
        }
        Ok(self)
    }
}

fn list_registry_tags(
    guard: &Guard,
    height: BaseHeight,
) -> anyhow::Result<Vec<(RegistryTag, Vec<TxOut>)>> {
    let block = guard.base.get_finalized_block(height)?;
    let block = block.with_context(|| format!("base block {height} is not stored"))?;
    // Settlement does not read the coinbase.
    let transactions = block.block.txdata.iter().skip(1).map(|it| it.to_protocol());
    let tags = transactions.filter_map(|transaction| match Tag::from_transaction(&transaction)? {
        Tag::Registry(tag) => Some((*tag, transaction.outputs)),
        _ => None,
    });
    Ok(tags.collect())
}

/// Returns the result of each height from genesis to `height`, as all of `watchers` and a quorum of
/// operators have signed them.
pub(super) async fn fetch_signed_results(
    guard: &Guard,
    height: BaseHeight,
    watchers: &[Address],
) -> anyhow::Result<Vec<HeightResult>> {
    let read_block =
        move |guard: &Guard| Ok(guard.settlement.history.get_archive().get_finality(height)?);
    let request = &SignSnapshot { height, block_hash: run_blocking(guard, read_block).await?.hash };
    let operators = guard.network.nodes.iter().filter(|node| node.role == Role::Operator);
    let committee: Committee = operators.map(|node| node.address).collect();
    // A file that lists only some of the operators must not lower the bar.
    let quorum = committee.get_quorum().max(guard.genesis.get_committee().get_quorum());
    let calls = committee.get_operators().iter().chain(watchers).map(|signer| async move {
        Some((*signer, guard.peers.call(signer, request, CALL_TIMEOUT).await.ok()?))
    });
    let responses: Responses = join_all(calls).await.into_iter().flatten().collect();
    let digests = select_digests(&responses, committee.get_operators(), quorum, watchers)?;
    ensure!(
        digests.len() == GetResults::list_pages(height).count(),
        "a page of results is missing"
    );

    let mut peers = Vec::from_iter(responses.keys().copied());
    peers.shuffle(&mut rand::rng());
    let mut results = Vec::new();
    for (page, digest) in GetResults::list_pages(height).zip(digests) {
        results.extend(fetch_page(guard, &mut peers, page, digest).await?);
    }
    Ok(results)
}

fn select_digests<'a>(
    responses: &'a Responses,
    operators: &[Address],
    quorum: usize,
    watchers: &[Address],
) -> anyhow::Result<&'a [Digest]> {
    let has_signed = |signer: &Address, digests| responses.get(signer) == Some(digests);
    let count_operators = |digests| operators.iter().filter(|it| has_signed(it, digests)).count();
    let best = responses.values().max_by_key(|digests| count_operators(digests));
    let count = best.map_or(0, count_operators);
    let Some(digests) = best.filter(|_| count >= quorum) else {
        bail!(
            "{count} of the {} operators in the network file sign one snapshot, and a quorum is {quorum}; \
             if the file is old, use a new one from `tovana member export-network`",
            operators.len()
        );
    };
    if let Some(watcher) = watchers.iter().find(|watcher| !has_signed(watcher, digests)) {
        bail!("cosigning watcher {watcher} does not sign the snapshot of the operators");
    }
    Ok(digests)
}

/// Moves a peer that fails to the back of `peers`.
async fn fetch_page(
    guard: &Guard,
    peers: &mut [Address],
    page: GetResults,
    digest: &Digest,
) -> anyhow::Result<Vec<HeightResult>> {
    for _ in 0..peers.len() {
        if let Ok(results) = guard.peers.call(&peers[0], &page, CALL_TIMEOUT).await
            && results.len() == page.get_heights().len()
            && hash_results(&results) == *digest
        {
            return Ok(results);
        }
        peers.rotate_left(1);
    }
    bail!("no peer serves the results of heights {:?}", page.get_heights())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_needs_every_watcher_and_a_quorum_of_the_listed_operators() {
        let build_address = |index: usize| Address([index as u8; 32]);
        let operators = [0, 1, 2, 3].map(build_address);
        let watchers = [4, 5].map(build_address);
        // The digest that each of 4 operators, 2 watchers and 2 strangers signs, or 0 for none.
        for (signed, expected) in [
            ([1, 1, 1, 0, 1, 1, 0, 0], Some(1)),
            ([2, 1, 1, 1, 1, 1, 2, 2], Some(1)),
            ([1, 1, 0, 0, 1, 1, 1, 1], None),
            ([1, 1, 2, 2, 1, 1, 0, 0], None),
            ([1, 1, 1, 1, 1, 0, 1, 1], None),
            ([1, 1, 1, 1, 1, 2, 0, 0], None),
            ([1, 1, 1, 1, 2, 2, 0, 0], None),
            ([0; 8], None),
        ] {
            let signers = signed.into_iter().enumerate().filter(|(_, byte)| *byte != 0);
            let responses: Responses =
                signers.map(|(it, byte)| (build_address(it), vec![Digest([byte; 32])])).collect();
            let actual = select_digests(&responses, &operators, 3, &watchers);
            assert_eq!(actual.ok().map(|digests| digests[0].0[0]), expected, "{signed:?}");
        }
    }
}
