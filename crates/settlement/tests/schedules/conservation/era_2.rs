//! The adversary's moves with the operations of era 2.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tovana_ledger::testkit::Actor;
use tovana_ledger::{Queries, WithdrawalId};
use tovana_protocol::{
    Action, Amount, DepositConflict, Digest, Operation, Payment, PaymentIdentity, PaymentKind,
    Proposal, Salt, Vote,
};

use super::Search;
use super::actions::choose_actor;
use crate::world::World;

impl Search {
    pub fn run_era_2_action(&mut self, world: &mut World) {
        let (actor, other) = (choose_actor(world), choose_actor(world));
        match world.random.random_range(0..400) {
            0..40 => self.submit_payment(world, actor, other),
            130..170 => self.cancel_deposit(world),
            170 => {
                let votes = [0, 1].map(|parent_view| {
                    Vote::Finalize(Proposal { parent_view, header_digest: Digest::ZERO })
                });
                let evidence = world.network.build_equivocation(actor, votes);
                self.submit_operation(world, Operation::ReportEquivocation(vec![evidence]));
            }
            _ => {}
        }
    }

    fn submit_payment(&mut self, world: &mut World, sender: Actor, recipient: Actor) {
        let (ledger, amount) =
            (world.network.state.clone(), Amount(world.random.random_range(1..3)));
        let kind = if world.random.random() {
            PaymentKind::Transfer { recipient: recipient.get_address(), amount }
        } else {
            let (withdrawal, connector) = world.network.build_withdrawal(sender, amount);
            world.broadcast_transaction(connector);
            let sender = sender.get_address();
            let id = WithdrawalId { sender, nonce: ledger.get_account(&sender).nonce };
            self.withdrawals.push((id, withdrawal.clone()));
            PaymentKind::Withdraw(withdrawal.into())
        };
        let identity = match world.random.random_range(0..8) {
            0 => PaymentIdentity::Salt(Salt([0; 16])),
            byte => PaymentIdentity::from_key(Digest([byte; 32])),
        };
        let payment = Payment { identity, reference: String::new(), kind };
        self.submit_action(world, &ledger, sender, Action::Pay(payment.into()));
    }

    /// Races a deposit, or cancels its registration with whichever spend won.
    fn cancel_deposit(&mut self, world: &mut World) {
        let recent = self.deposits.iter().rev().take(2).choose(&mut world.random);
        let Some(&(vault_index, ref deposit)) = recent else { return };
        let input = deposit.inputs[0].previous_output;
        if let Some(&(position, _)) = self.spends.get(&input) {
            let conflict =
                DepositConflict { vault_index, deposit: deposit.encode(), input, position };
            self.submit_operation(world, Operation::CancelRegistration(conflict.into()));
        } else {
            let spend = world.network.build_spend(&[input], Vec::new());
            world.broadcast_transaction(spend);
        }
    }
}
