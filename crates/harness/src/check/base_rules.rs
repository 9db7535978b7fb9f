//! The recorded base chain is the network's, and obeys the base ledger's rules.

use anyhow::{Context as _, ensure};
use bitcoin::{TxOut, relative};
use rayon::prelude::*;
use tovana_chain::ToBitcoin;
use tovana_protocol::BaseHeight;
use tovana_protocol::base::MAX_BLOCK_TRANSACTIONS;

use super::{AuditedRun, Chain, ChainTransaction, Report};

pub(super) fn check_base_chain(
    &AuditedRun { network, chain, .. }: &AuditedRun,
    report: &mut Report,
) {
    let genesis_hash = network.genesis.base_genesis_hash;
    report.require(
        chain.genesis_hash == Some(genesis_hash.to_bitcoin()),
        format_args!("the base chain does not start with base_genesis_hash {genesis_hash}"),
    );
    for outpoint in &chain.double_spends {
        report.add_violation(format!("P3: the chain spends {outpoint} twice"));
    }
    let heights = (1..=chain.get_tip_height().0).into_par_iter().map(BaseHeight);
    let errors: Vec<_> = heights.filter_map(|height| verify_block(chain, height).err()).collect();
    errors.iter().for_each(|error| report.add_violation(format!("{error:#}")));
}

fn verify_block(chain: &Chain, height: BaseHeight) -> anyhow::Result<()> {
    let Some((coinbase, entries)) = chain.get_block(height).split_first() else { return Ok(()) };
    ensure!(sum_values(&coinbase.transaction.output) == 0, "base block {height} creates coins");
    let count = entries.len();
    ensure!(count <= MAX_BLOCK_TRANSACTIONS, "base block {height} has {count} transactions");
    entries.iter().try_for_each(|entry| {
        verify_transaction(chain, entry)
            .with_context(|| format!("base transaction {} is invalid", entry.txid))
    })
}

fn verify_transaction(chain: &Chain, entry: &ChainTransaction) -> anyhow::Result<()> {
    let (transaction, mut spent) = (&entry.transaction, Vec::new());
    // Full blocks are mostly plain payments, whose signatures no promise depends on.
    let mut belongs_to_bridge = entry.tag.is_some();
    for input in &transaction.input {
        let outpoint = input.previous_output;
        let parent = chain.get_transaction(&outpoint.txid).zip(chain.get_output(&outpoint));
        let (parent, output) = parent.with_context(|| format!("{outpoint} does not exist"))?;
        let lock_blocks = match input.sequence.to_relative_lock_time() {
            Some(relative::LockTime::Blocks(count)) if transaction.version.0 >= 2 => count.value(),
            _ => 0,
        };
        let unlock_height = parent.height.add_blocks(lock_blocks.into());
        ensure!(entry.height >= unlock_height, "{outpoint} is locked until height {unlock_height}");
        belongs_to_bridge |= parent.tag.is_some() || input.witness.len() > 1;
        spent.push(output.clone());
    }
    ensure!(sum_values(&transaction.output) <= sum_values(&spent), "its outputs exceed its inputs");
    if belongs_to_bridge {
        tovana_base::verify_scripts(transaction, &spent)?;
    }
    Ok(())
}

pub(super) fn sum_values(outputs: &[TxOut]) -> u128 {
    outputs.iter().map(|output| u128::from(output.value.to_sat())).sum()
}
