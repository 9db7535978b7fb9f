//! Borrowers and claimants that abuse the spare channels.

use anyhow::{Context as _, Result, ensure};
use tovana_chain::{Keys, ToProtocol as _};
use tovana_guard::peer_requests::{BorrowChannel, FindSpare};
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{
    WATCHER, deposit_vaults, file_false_claims, redeem_vault, wait_for_channel, wait_for_claims,
};
use tovana_harness::scenarios::false_claim::run_stranger;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_ledger::Rules;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Digest, Domain, decode, encode};

use crate::damaged_files::{kill_node, replace_directory};
use crate::dispute_adversary::{create_output, finalize_package, sign_spend, skip_vault_indexes};
use crate::dispute_steps::{
    CHEATER, SPARE_COUNT, TIMEOUT, build_config, deposit_until, restart_as, wait_for_spares,
};
use crate::lender_outage::start_with_false_claim;
use crate::support::{Fixture, assert_passed};

const VAULT_AMOUNT: Amount = Amount(1_000_000);

/// Pays a loan's bond to the watcher. Returns the bond, and whether a spare was lent for it.
async fn borrow_spare(
    devnet: &Devnet,
    borrower: &Keys,
    claim_txid: bitcoin::Txid,
) -> Result<(bitcoin::OutPoint, bool)> {
    let (genesis, lender) = (&devnet.network.genesis, devnet.config.derive_keys(WATCHER));
    let amount = Rules::from_genesis(genesis).get_loan_bond(&genesis.parameters);
    let terms =
        (claim_txid.to_protocol(), borrower.get_address(), borrower.payout.get_output_key());
    let digest = Digest::hash_value(Domain::LoanBond, &(genesis.compute_network_id(), terms));
    let script = bitcoin::ScriptBuf::new_op_return(digest.0).into_bytes();
    let payment = TxOut::to_key(lender.claim.get_output_key(), amount);
    let coin = create_output(devnet, &borrower.payout, amount).await?;
    let outputs = vec![payment, TxOut { amount: Amount::ZERO, script }];
    let bond = sign_spend((coin, amount), &borrower.payout, outputs);
    let bond_txid = bond.compute_txid();
    finalize_package(devnet, &[bond]).await?;

    let request: BorrowChannel = decode(&encode(&(terms, bond_txid.to_protocol())))?;
    let peers = devnet.connect_peers(borrower.identity.clone())?;
    let borrow = async || Ok(Some(peers.call(&lender.get_address(), &request, TIMEOUT).await?));
    let lent = wait_for("the lender answers", TIMEOUT, borrow).await?;
    Ok((bitcoin::OutPoint::new(bond_txid, 0), lent.is_some()))
}

async fn require_kept_bond(devnet: &Devnet, bond: bitcoin::OutPoint) -> Result<()> {
    let get_spend = async || Ok(devnet.base.get_spend(bond).await?);
    let spend = wait_for("the bond is settled", TIMEOUT, get_spend).await?;
    let transaction = devnet.base.get_transaction(spend.txid).await?.context("no transaction")?;
    let lender_script = devnet.config.derive_keys(WATCHER).payout.build_script();
    ensure!(transaction.output[0].script_pubkey == lender_script, "bond {bond} was returned");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_wins_although_idle_accomplices_borrow_spares() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    config.misbehaviours.insert(WATCHER, "without:challenger".into());
    let report = Run::execute(&fixture.options, config, async |run| {
        let vaults = deposit_vaults(run, &[(0, VAULT_AMOUNT)]).await?;
        wait_for_spares(&run.devnet, CHEATER).await?;
        file_false_claims(run, CHEATER, vaults).await?;
        let claim = wait_for_claims(run, "the claim is final", &[CHEATER], 1, |_| true).await?[0];
        // The claimant replaces no spare.
        run.devnet.kill_nodes(&[CHEATER]);

        let mut bonds = Vec::new();
        for index in 1..SPARE_COUNT {
            let accomplice = Keys::from_seed([index as u8; 32]);
            let (bond, is_lent) = borrow_spare(&run.devnet, &accomplice, claim.txid).await?;
            ensure!(is_lent, "accomplice {index} got no spare");
            bonds.push(bond);
        }
        let speed_up_after_challenge = async {
            let has_game = |chain: &_| !tovana_harness::check::list_games(chain).is_empty();
            let block_count = run.get_parameters().reject_window;
            run.wait_for_chain("the stranger challenges", block_count, has_game).await?;
            run.set_block_interval(30).await
        };
        tokio::try_join!(run_stranger(run, &claim), speed_up_after_challenge)?;
        for bond in bonds {
            require_kept_bond(&run.devnet, bond).await?;
        }
        Ok(())
    });
    assert_eq!(assert_passed(report.await?).false_claims_defeated, Some(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bond_for_a_true_claim_gets_no_seed_and_no_refund() -> Result<()> {
    let (fixture, claimant) = (Fixture::acquire().await, NodeId::Operator(1));
    let mut config = build_config(&fixture);
    config.misbehaviours.insert(claimant, "claims-only".into());
    let report = Run::execute(&fixture.options, config, async |run| {
        let vaults = deposit_vaults(run, &[(0, VAULT_AMOUNT)]).await?;
        redeem_vault(run, 0, claimant, &vaults[0]).await?;
        let claim = wait_for_claims(run, "the claim is final", &[claimant], 1, |_| true).await?[0];
        wait_for_channel(run, WATCHER, claimant, true).await?;
        let request = FindSpare { claim_txid: claim.txid.to_protocol() };
        wait_until("the lender has judged the claim", TIMEOUT, async || {
            let result = run.devnet.call_node(WATCHER, &request, TIMEOUT).await;
            Ok(result.is_err_and(|error| format!("{error:#}").contains("is true")))
        })
        .await?;
        let (bond, is_lent) =
            borrow_spare(&run.devnet, &Keys::from_seed([1; 32]), claim.txid).await?;
        ensure!(!is_lent, "the borrower can lose the bond in the lender's root");
        require_kept_bond(&run.devnet, bond).await
    });
    assert_passed(report.await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claimant_signs_no_vault_while_it_withholds_spares() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut devnet = Devnet::start(build_config(&fixture)).await?;
    wait_for_spares(&devnet, CHEATER).await?;
    restart_as(&mut devnet, CHEATER, "without:channel-acceptor")?;
    // The next vault is on a page of Reject signatures that the spares lack.
    skip_vault_indexes(&devnet, 256).await?;
    deposit_until(&devnet, true).await?;
    deposit_until(&devnet, false).await?;
    devnet.config.misbehaviours.clear();
    devnet.restart_nodes(&[CHEATER])?;
    deposit_until(&devnet, true).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_lender_lends_no_spare_twice() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, claim_txid) = start_with_false_claim(&fixture).await?;
    // The claimant replaces no spare.
    devnet.kill_nodes(&[CHEATER]);
    let directory = devnet.config.get_node_directory(WATCHER);
    let copy_volumes = async |source: &str, destination: &str| {
        kill_node(&devnet, WATCHER).await?;
        for name in ["data", "data.mirror"] {
            let get_path = |prefix| directory.join(format!("{prefix}{name}"));
            replace_directory(&get_path(source), &get_path(destination))?;
        }
        devnet.start_node(WATCHER)
    };
    copy_volumes("", "backup-").await?;
    let mut loan_count = 0;
    for index in 0..=SPARE_COUNT {
        let borrower = Keys::from_seed([index as u8 + 2; 32]);
        loan_count += usize::from(borrow_spare(&devnet, &borrower, claim_txid).await?.1);
        if index == 0 {
            copy_volumes("backup-", "").await?;
        }
    }
    assert_eq!(loan_count, SPARE_COUNT);
    Ok(())
}
