//! Every change of the node's base coins, with its cause.
//!
//! The base ledger only lists the transactions. Their contents come from the node's verified copy of
//! the chain, so the history needs no record of its own, and survives a lost disk.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context as _, ensure};
use tovana_base_client::ScriptHistory;
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_guard::Guard;
use tovana_guard::dispute::holds_bonds;
use tovana_protocol::base::{OutPoint, OutputKey, Tag, Transaction, TxOut, Txid};
use tovana_protocol::{Amount, BaseHeight};
use tovana_transport::run_blocking;

use super::{CoinEntry, CoinFlow};
use crate::Context;

/// A bond passes through the game's last move, and then through a sweep.
const MAX_PROCEEDS_DEPTH: u32 = 2;
/// Neither of them has more inputs.
const MAX_PROCEEDS_INPUTS: usize = 3;

pub(super) struct CoinHistory {
    pub height: BaseHeight,
    pub balance: Amount,
    pub entries: Vec<CoinEntry>,
    /// Those of the node's vaults that no transaction has paid to it.
    pub unpaid_vaults: HashSet<OutPoint>,
}

/// The base chain up to one height.
trait ChainSource {
    fn get_transaction(&self, txid: Txid) -> anyhow::Result<Option<Transaction>>;

    fn get_spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(Txid, BaseHeight)>>;

    /// Whether the node made this transaction to fund channel roots, of which one is unspent.
    fn holds_bonds(&self, txid: Txid) -> anyhow::Result<bool>;
}

struct LocalChain<'a> {
    guard: &'a Guard,
    height: BaseHeight,
}

struct Replay<C> {
    chain: C,
    key: OutputKey,
    coins: HashMap<OutPoint, Amount>,
    bonds: HashSet<OutPoint>,
    unpaid_vaults: HashSet<OutPoint>,
    entries: Vec<CoinEntry>,
}

/// `vaults` has every vault that is assigned to the node, or was repaid to it.
pub(super) async fn read_history(
    context: &Context,
    vaults: HashSet<OutPoint>,
) -> anyhow::Result<CoinHistory> {
    let (height, key) = (context.base.get_tip_height(), context.keys.payout);
    let (mut history, mut txids) = (ScriptHistory::new(&key.build_script(), None), Vec::new());
    while let Some(entry) = history.read_entry(context.base.get_client()).await? {
        txids.extend((entry.height <= height).then_some(entry.txid));
    }
    let replay_history = move |context: &Context| {
        let mut ordered_txids = BTreeMap::new();
        for txid in txids {
            let found = context.base.get_confirmation(&txid)?;
            let found = found.with_context(|| format!("a reorg removed {txid}; try again"))?;
            ordered_txids.insert(found.position, txid.to_protocol());
        }
        let chain = LocalChain { guard: context, height };
        let mut replay = Replay::new(chain, key.get_output_key(), vaults);
        for (position, txid) in ordered_txids {
            replay.apply_transaction(txid, position.height)?;
        }
        replay.finish_history(height)
    };
    run_blocking(context, replay_history).await
}

impl ChainSource for LocalChain<'_> {
    fn get_transaction(&self, txid: Txid) -> anyhow::Result<Option<Transaction>> {
        Ok(self.guard.base.get_transaction(&txid.to_bitcoin())?.map(|it| it.to_protocol()))
    }

    fn get_spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(Txid, BaseHeight)>> {
        let spend = self.guard.base.get_spend(&outpoint.to_bitcoin())?;
        let spend = spend.filter(|spend| spend.position.height <= self.height);
        Ok(spend.map(|spend| (spend.txid.to_protocol(), spend.position.height)))
    }

    fn holds_bonds(&self, txid: Txid) -> anyhow::Result<bool> {
        holds_bonds(self.guard, txid)
    }
}

impl<C: ChainSource> Replay<C> {
    fn new(chain: C, key: OutputKey, unpaid_vaults: HashSet<OutPoint>) -> Self {
        let (coins, bonds, entries) = Default::default();
        Self { chain, key, coins, bonds, unpaid_vaults, entries }
    }

    fn finish_history(self, height: BaseHeight) -> anyhow::Result<CoinHistory> {
        for outpoint in self.coins.keys() {
            let spender = self.chain.get_spender(*outpoint)?;
            ensure!(spender.is_none(), "the base ledger's history omits the spend {spender:?}");
        }
        let balance = self.coins.into_values().fold(Amount::ZERO, Amount::saturating_add);
        let (entries, unpaid_vaults) = (self.entries, self.unpaid_vaults);
        Ok(CoinHistory { height, balance, entries, unpaid_vaults })
    }

    fn apply_transaction(&mut self, txid: Txid, height: BaseHeight) -> anyhow::Result<()> {
        let transaction = self.read_transaction(txid)?;
        let new_coins: Vec<_> = (transaction.outputs.iter().zip(0..))
            .filter(|(output, _)| self.is_coin(output))
            .map(|(output, vout)| (OutPoint { txid, vout }, output.amount))
            .collect();
        let changes = if list_outpoints(&transaction).any(|it| self.coins.contains_key(&it)) {
            self.classify_spend(txid, &transaction)?
        } else {
            let total = new_coins.iter().map(|(_, amount)| i128::from(amount.0)).sum();
            BTreeMap::from([(self.classify_receipt(&transaction)?, total)])
        };
        self.coins.extend(new_coins);
        self.push_entries(txid, height, changes);
        Ok(())
    }

    fn classify_receipt(&mut self, transaction: &Transaction) -> anyhow::Result<CoinFlow> {
        let vault_count =
            list_outpoints(transaction).filter(|it| self.unpaid_vaults.remove(it)).count();
        Ok(if vault_count > 0 {
            CoinFlow::Repayments
        } else if list_outpoints(transaction).any(|outpoint| self.bonds.remove(&outpoint)) {
            CoinFlow::ChannelBonds
        } else if self.descends_from_challenge(transaction, MAX_PROCEEDS_DEPTH)? {
            CoinFlow::Disputes
        } else {
            CoinFlow::Received
        })
    }

    /// The node signed `transaction`, so its tag is true.
    fn classify_spend(
        &mut self,
        txid: Txid,
        transaction: &Transaction,
    ) -> anyhow::Result<BTreeMap<CoinFlow, i128>> {
        let (tag, mut changes) = (Tag::from_transaction(transaction), BTreeMap::new());
        let (payment_count, vault_count) = match tag {
            Some(Tag::Payout { payment_count, .. }) => (u32::from(payment_count), 0),
            Some(Tag::Deposit { vault_count, .. }) => (0, u32::from(vault_count)),
            _ => (0, 0),
        };
        let mut add_change = |flow, change| *changes.entry(flow).or_insert(0) += change;
        for (outpoint, input_index) in list_outpoints(transaction).zip(0..) {
            let coin = self.coins.remove(&outpoint);
            let value = i128::from(coin.map_or_else(|| self.read_amount(outpoint), Ok)?.0);
            add_change(CoinFlow::BaseFees, -value);
            // Of the inputs that are not coins, only connectors and a game's anchors have a value.
            match coin {
                Some(_) => {}
                None if input_index < payment_count => add_change(CoinFlow::Payouts, value),
                None => add_change(CoinFlow::Disputes, value),
            }
        }
        for (output, vout) in transaction.outputs.iter().zip(0..) {
            let value = i128::from(output.amount.0);
            add_change(CoinFlow::BaseFees, value);
            let flow = if vout < payment_count {
                if self.is_coin(output) {
                    add_change(CoinFlow::Received, value);
                }
                CoinFlow::Payouts
            } else if value == 0 || self.is_coin(output) {
                continue;
            } else if vout < vault_count {
                CoinFlow::Deposits
            } else if tag.is_some() {
                CoinFlow::DemandsAndLeases
            } else {
                self.classify_payment(OutPoint { txid, vout }, output.amount)?
            };
            add_change(flow, -value);
        }
        Ok(changes)
    }

    /// The node keeps no record of a spent bond, but its spend identifies it.
    fn classify_payment(&mut self, outpoint: OutPoint, amount: Amount) -> anyhow::Result<CoinFlow> {
        let is_bond = match self.chain.get_spender(outpoint)? {
            None => self.chain.holds_bonds(outpoint.txid)?,
            Some((txid, height)) => {
                let spender = self.read_transaction(txid)?;
                if is_challenge(&spender) {
                    let value = i128::from(amount.0);
                    let changes = [(CoinFlow::ChannelBonds, value), (CoinFlow::Disputes, -value)];
                    self.push_entries(txid, height, changes.into());
                    return Ok(CoinFlow::ChannelBonds);
                }
                spender.inputs.len() == 1
                    && spender.outputs.first() == Some(&TxOut::to_key(self.key, amount))
            }
        };
        self.bonds.extend(is_bond.then_some(outpoint));
        Ok(if is_bond { CoinFlow::ChannelBonds } else { CoinFlow::Sent })
    }

    fn descends_from_challenge(&self, child: &Transaction, depth: u32) -> anyhow::Result<bool> {
        if depth == 0 || child.inputs.len() > MAX_PROCEEDS_INPUTS {
            return Ok(false);
        }
        for outpoint in list_outpoints(child) {
            // A coinbase has no parent.
            if let Some(parent) = self.chain.get_transaction(outpoint.txid)?
                && (is_challenge(&parent) || self.descends_from_challenge(&parent, depth - 1)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn push_entries(&mut self, txid: Txid, height: BaseHeight, changes: BTreeMap<CoinFlow, i128>) {
        let changes = changes.into_iter().filter(|(_, change)| *change != 0);
        self.entries.extend(changes.map(|(flow, change)| CoinEntry { txid, height, flow, change }));
    }

    fn is_coin(&self, output: &TxOut) -> bool {
        output.amount != Amount::ZERO && output.get_key() == Some(self.key)
    }

    fn read_transaction(&self, txid: Txid) -> anyhow::Result<Transaction> {
        let transaction = self.chain.get_transaction(txid)?;
        transaction.with_context(|| format!("a reorg removed {txid}; try again"))
    }

    fn read_amount(&self, OutPoint { txid, vout }: OutPoint) -> anyhow::Result<Amount> {
        let outputs = self.read_transaction(txid)?.outputs;
        let output = outputs.get(vout as usize);
        Ok(output.with_context(|| format!("transaction {txid} has no output {vout}"))?.amount)
    }
}

fn list_outpoints(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    transaction.inputs.iter().map(|input| input.previous_output)
}

fn is_challenge(transaction: &Transaction) -> bool {
    matches!(Tag::from_transaction(transaction), Some(Tag::Challenge { .. }))
}

#[cfg(test)]
mod tests {
    use tovana_protocol::base::{ChannelBond, SEQUENCE_FINAL, TxIn};
    use tovana_protocol::{Address, Signature};

    use super::*;

    const OWN: OutputKey = OutputKey([1; 32]);
    const OTHER: OutputKey = OutputKey([2; 32]);

    #[derive(Default)]
    struct TestChain(Vec<Transaction>);

    impl TestChain {
        fn add_transaction<const N: usize>(
            &mut self,
            inputs: &[OutPoint],
            outputs: [(OutputKey, u64); N],
            tag: Option<Tag>,
        ) -> [OutPoint; N] {
            let inputs = inputs.iter().map(|outpoint| TxIn::new(*outpoint, SEQUENCE_FINAL));
            let outputs = outputs.map(|(key, amount)| TxOut::to_key(key, Amount(amount)));
            let outputs = outputs.into_iter().chain(tag.map(|tag| tag.to_output()));
            let transaction = Transaction::new(inputs.collect(), outputs.collect());
            let txid = transaction.compute_txid();
            self.0.push(transaction);
            std::array::from_fn(|vout| OutPoint { txid, vout: vout as u32 })
        }
    }

    impl ChainSource for &TestChain {
        fn get_transaction(&self, txid: Txid) -> anyhow::Result<Option<Transaction>> {
            Ok(self.0.iter().find(|it| it.compute_txid() == txid).cloned())
        }

        fn get_spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(Txid, BaseHeight)>> {
            let spender = self.0.iter().find(|it| list_outpoints(it).any(|it| it == outpoint));
            Ok(spender.map(|it| (it.compute_txid(), BaseHeight(0))))
        }

        fn holds_bonds(&self, _: Txid) -> anyhow::Result<bool> {
            Ok(false)
        }
    }

    #[test]
    fn bonds_games_and_connectors_with_value_are_told_from_the_owners_payments() {
        let mut chain = TestChain::default();
        let [coin, connector] = chain.add_transaction(&[], [(OWN, 10_000), (OTHER, 7)], None);
        let payout = Tag::Payout { payer: Address([0; 32]), payment_count: 1 };
        let [_, coin] =
            chain.add_transaction(&[connector, coin], [(OWN, 507), (OWN, 9_497)], Some(payout));
        let outputs = [(OTHER, 100), (OTHER, 200), (OTHER, 400), (OTHER, 800), (OWN, 7_997)];
        let [closed, won, lost, _sent, _] = chain.add_transaction(&[coin], outputs, None);
        chain.add_transaction(&[closed], [(OWN, 100)], None);
        let bond = ChannelBond { challenger: Address([0; 32]), signature: Signature([0; 64]) };
        let challenge = Some(Tag::Challenge { claim_root: coin, bond });
        chain.add_transaction(&[lost], [(OTHER, 400)], challenge.clone());
        let verdict = chain.add_transaction(&[won], [(OTHER, 200)], challenge);
        chain.add_transaction(&verdict, [(OWN, 200)], None);

        let replay_prefix = |transaction_count| {
            let mut replay = Replay::new(&chain, OWN, HashSet::new());
            for transaction in &chain.0[..transaction_count] {
                replay.apply_transaction(transaction.compute_txid(), BaseHeight(0))?;
            }
            replay.finish_history(BaseHeight(0))
        };
        let (history, mut sums) = (replay_prefix(chain.0.len()).unwrap(), BTreeMap::new());
        history.entries.iter().for_each(|it| *sums.entry(it.flow).or_insert(0) += it.change);
        let expected = [
            (CoinFlow::Received, 10_507),
            (CoinFlow::Sent, -800),
            (CoinFlow::Payouts, -500),
            (CoinFlow::ChannelBonds, 0),
            (CoinFlow::Disputes, -400),
            (CoinFlow::BaseFees, -3),
        ];
        assert_eq!((sums, history.balance), (expected.into(), Amount(8_804)));
        assert!(replay_prefix(2).is_err(), "a history that omits a spend is refused");
    }
}
