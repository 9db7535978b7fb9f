//! Files that an earlier release has paid without a name on the ledger.

use tovana_client::IdempotencyKey;
use tovana_protocol::{
    Action, Digest, Era, Payment, PaymentIdentity, PaymentKind, Salt, SignedAction,
};
use tovana_wallet::{Error, Kind, MemoryStore, Payee, Request, Terms, Transport as _};

use crate::fixture::{Fixture, assert_paid, build_request};
use crate::users::build_terms;

const ROW_COUNT: u32 = 3;

fn build_file(kind: Kind, name: &str) -> Request {
    Request { is_file: true, ..build_request(kind, Some(name), ROW_COUNT) }
}

/// Logs `rows` under `identity`, or as transfers of era 1. A key's hash chain continues.
fn log_released_payroll(fixture: &Fixture, rows: &[Terms], mut identity: Option<PaymentIdentity>) {
    let engine = fixture.start_engine(&MemoryStore::default());
    let network_id = *engine.get_transport().get_network_id();
    let world = &mut *fixture.world.lock();
    for &Terms { payee, amount, .. } in rows {
        let Payee::Account(recipient) = payee else { panic!("{payee} is no account") };
        let mut action = Action::Transfer { recipient, amount };
        if let Some(identity) = &mut identity {
            let kind = PaymentKind::Transfer { recipient, amount };
            let payment = Payment { identity: *identity, reference: String::new(), kind };
            if let PaymentIdentity::Key { previous, .. } = identity {
                *previous = payment.compute_chain_digest();
            }
            action = Action::Pay(payment.into());
        }
        let nonce = world.get_account().nonce;
        world
            .log_action(&SignedAction::sign(&network_id, &world.keys.identity, nonce, action))
            .unwrap();
    }
}

async fn assert_refused(fixture: &Fixture, request: Request) {
    let balance = fixture.get_balance();
    let result = fixture.pay_elsewhere(request).await;
    assert!(matches!(result, Err(Error::UnnamedRepeat { .. })), "{result:?}");
    assert_eq!(fixture.get_balance(), balance);
}

#[test]
fn unnamed_payroll_is_paid_again_only_on_request_and_stops_no_later_payroll() {
    let generated_key = IdempotencyKey(Digest([7; 32])).mark_as_generated();
    let identities =
        [PaymentIdentity::Salt(Salt([7; 16])), PaymentIdentity::from_key(generated_key.0)];
    for identity in [None].into_iter().chain(identities.map(Some)) {
        Fixture::run(Era::NEWEST, async |fixture| {
            let may = build_file(Kind::Transfer, "may");
            log_released_payroll(fixture, &may.rows, identity);
            for key in [None, Some("rent".to_owned())] {
                let rows = vec![build_terms(Kind::Transfer, ROW_COUNT, 70)];
                let other = Request { key, ..Request::new(Kind::Transfer, rows) };
                assert_paid(&fixture.pay(other).await.unwrap(), 1);
            }
            let mut corrected = may.clone();
            corrected.rows[1..].iter_mut().for_each(|terms| terms.amount.0 += 1);
            for request in [may, corrected] {
                assert_refused(fixture, request).await;
            }

            let june = build_file(Kind::Transfer, "june");
            let confirmed = Request { allows_equal: true, ..june.clone() };
            let july = build_file(Kind::Transfer, "july");
            for (request, paid_count) in
                [(confirmed.clone(), 3), (confirmed, 0), (june, 0), (july, 3)]
            {
                assert_paid(&fixture.pay_elsewhere(request).await.unwrap(), paid_count);
            }
        });
    }
}

#[test]
fn name_of_era_1_stops_a_file_only_on_another_device() {
    for kind in [Kind::Transfer, Kind::Withdrawal] {
        Fixture::run(Era::One, async |fixture| {
            let may = Request { is_file: true, ..build_request(kind, Some("may"), 1) };
            let local = Request { allows_local_key: true, ..may.clone() };
            assert_paid(&fixture.pay(local).await.unwrap(), 1);
            fixture.world.lock().upgrade_era();
            assert_paid(&fixture.pay(may.clone()).await.unwrap(), 0);
            assert_refused(fixture, may.clone()).await;
            let june = Request { key: Some("june".to_owned()), ..may };
            assert_paid(&fixture.pay(june).await.unwrap(), 1);
        });
    }
}

#[test]
fn single_payments_of_this_release_stop_no_file() {
    for kind in [Kind::Transfer, Kind::Withdrawal] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let file = build_file(kind, "may");
            for terms in file.rows.clone() {
                assert_paid(&fixture.pay(Request::new(kind, vec![terms])).await.unwrap(), 1);
            }
            assert_paid(&fixture.pay_elsewhere(file).await.unwrap(), 3);
        });
    }
}

/// Its key on the ledger is not that of the name, so a cancellation under the name would end nothing.
#[test]
fn generated_name_of_a_released_wallet_is_refused_on_another_device() {
    const NAME: &str = "unnamed-rows-0123456789abcdef-0";
    Fixture::run(Era::NEWEST, async |fixture| {
        let result = fixture.start_engine(&fixture.store).cancel(NAME, &|_| {}).await;
        assert!(matches!(result, Err(Error::UnknownId(_))), "{result:?}");
        let result = fixture.pay(build_file(Kind::Transfer, NAME)).await;
        assert!(matches!(result, Err(Error::InvalidRequest(_))), "{result:?}");
    });
}

#[test]
#[should_panic(expected = "the file is paid again")]
fn unnamed_payroll_is_not_paid_again_after_another_named_payroll() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let may = build_file(Kind::Transfer, "may");
        log_released_payroll(fixture, &may.rows, None);
        let rows = (0..2).map(|index| build_terms(Kind::Transfer, ROW_COUNT + index, 70)).collect();
        assert_paid(
            &fixture.pay(Request { rows, ..build_file(Kind::Transfer, "bonus") }).await.unwrap(),
            2,
        );
        assert!(fixture.pay(may).await.is_err(), "the file is paid again");
    });
}
