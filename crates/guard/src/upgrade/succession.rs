//! Which era may follow the current one, and when the current one must renew itself.

use anyhow::{Context as _, ensure};
use tovana_protocol::{BaseHeight, EraParameters, Genesis};

use crate::dispute::REPLACEMENT_AGE_BLOCKS;

/// A channel can reject a vault's Claims for ever, but lets an innocent claimant win only for
/// twice this long after it last gave a signature. So an era of this age renews itself.
const RENEWAL_AGE_BLOCKS: u32 = REPLACEMENT_AGE_BLOCKS;
const ALERT_AGE_BLOCKS: u32 = RENEWAL_AGE_BLOCKS + RENEWAL_AGE_BLOCKS / 32;

/// Accepts a renewal, or the next era. A program need not hold the rules of any other, and the
/// channels with the new program are opened before the commit.
pub(super) fn check_era_parameters(
    genesis: &Genesis,
    era_parameters: EraParameters,
) -> anyhow::Result<()> {
    let parameters = genesis.parameters.clone().extend_for_era_2();
    let upgraded = Genesis { parameters, era_2: Some(era_parameters), ..genesis.clone() };
    tovana_prover::find_network_program(&upgraded)?;
    let (current, target) = (genesis.get_era(), upgraded.get_era());
    ensure!(current <= target, "the network runs {current}, and cannot return to {target}");
    if let Some(next) = current.get_next() {
        ensure!(
            target <= next,
            "the network runs {current}, and must upgrade to {next} before {target}"
        );
    }
    // Released wallets follow only the upgrade from era 1.
    let EraParameters { program_root, .. } = era_parameters;
    ensure!(
        genesis.era_2.is_none_or(|it| EraParameters { program_root, ..it } == era_parameters),
        "an upgrade from {current} can change only program_root"
    );
    upgraded.validate().context("the network's parameters do not suit the new era")
}

/// The program of era 1 knows no commit, so only a later era can renew itself.
pub(super) fn find_due_renewal(genesis: &Genesis, height: BaseHeight) -> Option<EraParameters> {
    genesis
        .era_2
        .filter(|_| height.count_blocks_since(genesis.get_era_height()) >= RENEWAL_AGE_BLOCKS)
}

pub(super) fn check_era_age(genesis: &Genesis, height: BaseHeight) -> anyhow::Result<()> {
    let start_height = genesis.get_era_height();
    ensure!(
        height.count_blocks_since(start_height) < ALERT_AGE_BLOCKS,
        "from height {} on, old channels can reject true Claims; run `tovana upgrade`",
        start_height.add_blocks(2 * RENEWAL_AGE_BLOCKS)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use tovana_ledger::schedule;
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{ERA_1_PROGRAM_ROOT, Era};
    use tovana_prover::build_era_parameters;

    use super::*;

    #[test]
    fn consent_names_only_the_current_or_the_next_era() {
        let check_consent = |current, consent: Option<EraParameters>| {
            let era_2 = build_era_parameters(current);
            let network = TestNetwork::from_era_parameters(era_2, Default::default(), 4, 1);
            check_era_parameters(&network.genesis, consent.unwrap()).map_err(|it| it.to_string())
        };
        let [_, era_2, era_3] = Era::ALL.map(build_era_parameters);
        for (current, consent) in
            [(Era::One, era_2), (Era::Two, era_2), (Era::Two, era_3), (Era::Three, era_3)]
        {
            assert_eq!(check_consent(current, consent), Ok(()));
        }
        let other_window = era_3.map(|it| EraParameters { early_window: 21, ..it });
        let era_1_program = Some(EraParameters::new(ERA_1_PROGRAM_ROOT));
        for (current, consent, expected) in [
            (Era::One, era_3, "the network runs era 1, and must upgrade to era 2 before era 3"),
            (Era::Three, era_2, "the network runs era 3, and cannot return to era 2"),
            (Era::Two, other_window, "an upgrade from era 2 can change only program_root"),
            (Era::Two, era_1_program, "run a release that includes the network's program"),
        ] {
            let message = check_consent(current, consent).unwrap_err();
            assert!(message.ends_with(expected), "{message}");
        }
    }

    #[test]
    fn era_renews_itself_and_then_alerts_long_before_a_channel_expires() {
        let mut network = TestNetwork::start(Era::One);
        network.mine_commit();
        let era_2 = network.genesis.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        // The next commit needs a settled roster of era 2.
        network.mine_blocks(1);
        network.settle_log();
        network.mine_blocks(1);
        network.mine_commit_to(Era::Three);
        let era_3 = era_2.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        assert_eq!(era_3.get_era(), Era::Three);
        for genesis in [network.genesis, era_2, era_3] {
            let to_height = |age_blocks| genesis.get_era_height().add_blocks(age_blocks);
            assert_eq!(find_due_renewal(&genesis, to_height((1 << 19) - 1)), None);
            assert_eq!(find_due_renewal(&genesis, to_height(1 << 19)), genesis.era_2);
            assert!(check_era_age(&genesis, to_height(1 << 19)).is_ok());
            let error = check_era_age(&genesis, to_height(ALERT_AGE_BLOCKS)).unwrap_err();
            assert!(error.to_string().contains(&to_height(1 << 20).to_string()), "{error}");
        }
    }
}
