//! Builders of base transactions and certificates. None of them changes the ledger.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;

use k256::schnorr::SigningKey;
use tovana_protocol::base::{
    ChannelBond, LeaseRenewal, OutPoint, OutputKey, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut,
    Txid,
};
use tovana_protocol::graph::VERDICT_VOUT;
use tovana_protocol::graph::release::build_release;
use tovana_protocol::graph::repay::{ClaimTerms, build_repay};
use tovana_protocol::{
    Action, Address, Amount, Application, BaseHeight, BatchStatement, Connector, DepositPurpose,
    Digest, Equivocation, FormatVersion, Member, Operation, Payment, PaymentIdentity, PaymentKind,
    RootProof, Salt, Signature, Vault, VaultCertificate, VaultIndex, Vote, Withdrawal, encode,
    merkle,
};

use super::{Actor, TestNetwork};
use crate::Queries;
use crate::schedule::get_active_era;

impl TestNetwork {
    /// Returns a transaction that spends `outpoints`, and then a fresh input, into `outputs`.
    pub fn build_spend(&mut self, outpoints: &[OutPoint], outputs: Vec<TxOut>) -> Transaction {
        self.sequence += 1;
        let funding = OutPoint { txid: Txid([0xff; 32]), vout: self.sequence };
        let outpoints = outpoints.iter().copied().chain([funding]);
        Transaction::new(outpoints.map(|it| TxIn::new(it, SEQUENCE_FINAL)).collect(), outputs)
    }

    pub fn build_tagged(&mut self, mut outputs: Vec<TxOut>, tag: &Tag) -> Transaction {
        outputs.push(tag.to_output());
        self.build_spend(&[], outputs)
    }

    pub fn build_posted(&mut self, operations: &[Operation]) -> Transaction {
        self.build_tagged(Vec::new(), &Tag::Operations(operations.iter().map(encode).collect()))
    }

    pub fn build_deposit(
        &mut self,
        recipient: Address,
        amount: Amount,
        purpose: DepositPurpose,
    ) -> (Vault, Transaction) {
        let (index, key) = (VaultIndex(self.sequence), OutputKey([7; 32]));
        let tag = Tag::Deposit { vault_count: 1, terms: Digest::ZERO };
        let transaction = self.build_tagged(vec![TxOut::to_key(key, amount)], &tag);
        let outpoint = OutPoint { txid: transaction.compute_txid(), vout: 0 };
        (Vault { index, outpoint, key, amount, recipient, purpose }, transaction)
    }

    /// Returns the registration of `vault`, signed by `signers` for `base_height`.
    pub fn certify_vault(
        &self,
        vault: &Vault,
        signers: &[Actor],
        base_height: BaseHeight,
    ) -> Operation {
        let mut members: Vec<_> = signers.iter().map(|signer| self.get_keys(*signer)).collect();
        members.sort_by_key(|member| member.address);
        let statement = BatchStatement {
            version: FormatVersion::V1,
            base_height,
            signer_set: Member::hash_signer_set(&members),
            vault_root: vault.compute_digest(),
            graph_digest: Digest::ZERO,
        };
        let digest = statement.compute_signed_digest(&self.config.network_id);
        Operation::RegisterVault(Box::new(VaultCertificate {
            vault: vault.clone(),
            proof: merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() },
            statement,
            signatures: Self::collect_signatures(signers, &digest),
        }))
    }

    /// Returns the signatures in ascending order of address.
    pub fn collect_signatures(signers: &[Actor], digest: &Digest) -> Vec<(Address, Signature)> {
        let keys = signers.iter().map(|signer| signer.derive_key());
        let mut signatures: Vec<_> =
            keys.map(|key| (key.get_address(), key.sign_digest(digest))).collect();
        signatures.sort_unstable();
        signatures
    }

    /// Returns a withdrawal with the minimum fee that expires in 100 blocks, and the transaction
    /// that creates its connector.
    pub fn build_withdrawal(&mut self, owner: Actor, amount: Amount) -> (Withdrawal, Transaction) {
        let secret = SigningKey::from_slice(&owner.derive_bytes("connector")).expect("a scalar");
        let key = OutputKey(secret.verifying_key().to_bytes().into());
        let transaction = self.build_spend(&[], vec![TxOut::to_key(key, Amount(330))]);
        let outpoint = OutPoint { txid: transaction.compute_txid(), vout: 0 };
        let mut withdrawal = Withdrawal {
            destination: key,
            amount,
            fee: self.config.parameters.min_withdrawal_fee,
            connector: Connector { outpoint, key, amount: Amount(330) },
            connector_deadline: self.get_height().add_blocks(100),
            connector_signature: Signature([0; 64]),
        };
        if let Some(sighash) = withdrawal.compute_sighash() {
            let signature = secret.sign_raw(&sighash, &[0; 32]).expect("a nonzero nonce");
            withdrawal.connector_signature = Signature(signature.to_bytes());
        }
        (withdrawal, transaction)
    }

    /// Returns `withdrawal` in the format of era 2, which ignores its nonce if it is posted.
    pub fn build_exit(withdrawal: &Withdrawal) -> Action {
        let (identity, reference) = (PaymentIdentity::Salt(Salt([0; 16])), Default::default());
        let kind = PaymentKind::Withdraw(Box::new(withdrawal.clone()));
        Action::Pay(Box::new(Payment { identity, reference, kind }))
    }

    pub fn build_payout(&mut self, payer: Actor, withdrawals: &[Withdrawal]) -> Transaction {
        let connectors: Vec<_> = withdrawals.iter().map(|it| it.connector.outpoint).collect();
        let tag =
            Tag::Payout { payer: payer.get_address(), payment_count: connectors.len() as u16 };
        let payments = withdrawals.iter().filter_map(Withdrawal::build_payment);
        self.build_spend(&connectors, payments.chain([tag.to_output()]).collect())
    }

    pub fn build_claim(&self, claimant: Actor, index: VaultIndex) -> Transaction {
        let tree = self.get_keys(claimant).get_claim_tree();
        tree.build_claim(index, tree.compute_leaf(index).expect("the index is out of range"))
    }

    pub fn build_repay(&self, claimant: Actor, vault: &Vault) -> Transaction {
        let claim_txid = self.build_claim(claimant, vault.index).compute_txid();
        let era = get_active_era(&self.state, &self.config, self.get_height().next());
        let terms = ClaimTerms::new(era, &self.config.parameters);
        build_repay(vault, claim_txid, &self.get_keys(claimant), terms)
    }

    pub fn build_release(&self, assignee: Actor, vaults: &[Vault]) -> Transaction {
        build_release(vaults, &assignee.build_member()).expect("an index is out of range")
    }

    /// Returns a spend of the claim connector other than Repay.
    pub fn build_reject(&mut self, claimant: Actor, index: VaultIndex) -> Transaction {
        let txid = self.build_claim(claimant, index).compute_txid();
        self.build_spend(&[OutPoint { txid, vout: 0 }], vec![TxOut::to_anchor()])
    }

    pub fn build_challenge(&mut self, challenger: Actor, claimant: Actor) -> Transaction {
        let mut challenge = self.build_spend(&[], Vec::new());
        let channel_root = challenge.inputs[0].previous_output;
        let (key, claim_root) = (challenger.derive_key(), self.get_keys(claimant).claim_root);
        let bond = ChannelBond::sign(&self.config.network_id, &key, channel_root, claim_root);
        challenge.outputs.push(Tag::Challenge { claim_root, bond }.to_output());
        challenge
    }

    pub fn build_forfeit(&self, challenge: &Transaction) -> Transaction {
        let verdict = OutPoint { txid: challenge.compute_txid(), vout: VERDICT_VOUT };
        let input = TxIn::new(verdict, self.config.parameters.game_timeout);
        Transaction::new(vec![input], vec![TxOut::to_anchor()])
    }

    /// Returns an application in the format of the network's era, with these approvals.
    pub fn build_join(&self, actor: Actor, approvers: &[Actor]) -> Action {
        if self.config.rules.verifies_applicants() {
            return self.build_join_with_proof(actor, approvers);
        }
        Action::Join(self.approve_member(actor.build_member(), approvers))
    }

    pub fn build_join_with_proof(&self, actor: Actor, approvers: &[Actor]) -> Action {
        let [musig, claim] = ["musig", "claim"]
            .map(|purpose| SigningKey::from_slice(&actor.derive_bytes(purpose)).expect("a scalar"));
        let mut member = actor.build_member();
        member.musig_key.0[1..].copy_from_slice(&musig.verifying_key().to_bytes());
        member.claim_key = OutputKey(claim.verifying_key().to_bytes().into());
        let root = TxOut::to_key(member.claim_key, Amount::ZERO);
        let outputs = vec![root; member.claim_root.vout as usize + 1];
        let transaction =
            Transaction::new(vec![TxIn::new(member.claim_root, SEQUENCE_FINAL)], outputs);
        member.claim_root.txid = transaction.compute_txid();

        let digest = member.compute_possession_digest(&self.config.network_id);
        let [key_proof, signature] = [musig, claim].map(|key| {
            Signature(key.sign_raw(&digest.0, &[0; 32]).expect("a nonzero nonce").to_bytes())
        });
        let root_proof = Box::new(RootProof { transaction: transaction.encode(), signature });
        let application = self.approve_member(member, approvers);
        Action::JoinWithProof { application, key_proof, root_proof }
    }

    /// Returns the keys under which `actor` joined, or else those of [`Actor::build_member`].
    pub fn get_keys(&self, actor: Actor) -> Member {
        let record = self.state.get_member(&actor.get_address());
        record.map_or_else(|| actor.build_member(), |record| record.member)
    }

    pub fn approve_member(&self, member: Member, approvers: &[Actor]) -> Box<Application> {
        let digest = member.compute_approval_digest(&self.config.network_id);
        let approvals = Self::collect_signatures(approvers, &digest);
        let endpoint = Actor::from_member(&member).build_endpoint();
        Box::new(Application { member, endpoint, approvals })
    }

    /// Signs both votes for one view.
    pub fn build_equivocation(&self, operator: Actor, votes: [Vote; 2]) -> Equivocation {
        let (key, epoch, view) = (operator.derive_key(), 1, 300);
        let sign_vote = |vote: Vote| {
            (vote, key.sign_message(&vote.build_message(&self.config.network_id, epoch, view)))
        };
        Equivocation { operator: key.get_address(), epoch, view, votes: votes.map(sign_vote) }
    }

    /// Signs for the imported height.
    pub fn sign_renewal(&self, actor: Actor) -> LeaseRenewal {
        LeaseRenewal::sign(&self.config.network_id, &actor.derive_key(), self.get_height())
    }
}
