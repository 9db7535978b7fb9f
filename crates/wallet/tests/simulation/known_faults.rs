//! Wrong answers that stay, because the ledger does not hold what would decide them.

use tovana_client::IdempotencyKey;
use tovana_keys::Keys;
use tovana_protocol::{Address, Era, NetworkId, Signature, SignedAction};
use tovana_wallet::{Engine, Error, Kind, MemoryStore, Method, Outcome, Signer, Store as _};

use crate::fixture::{Fixture, assert_paid, build_request};

/// Another program, whose signatures all happen to have the mark of a payroll's first and last row.
struct MarkedSigner(Keys);

impl Signer for MarkedSigner {
    fn get_address(&self) -> Address {
        self.0.get_address()
    }

    fn is_local(&self) -> bool {
        false
    }

    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        mut entropy: [u8; 32],
    ) -> Result<Signature, Error> {
        for counter in 0_u32.. {
            entropy[..4].copy_from_slice(&counter.to_le_bytes());
            let signature = Signer::sign_action(&self.0, network_id, unsigned, entropy).await?;
            if signature.0[0] == 0 {
                return Ok(signature);
            }
        }
        unreachable!()
    }

    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        self.0.derive_secret(purpose, context)
    }
}

/// Executes `paid_count` of the `row_count` rows of a marked payroll, and looks it up elsewhere.
async fn look_up_marked_payroll(fixture: &Fixture, row_count: u32, paid_count: usize) -> Outcome {
    let process = fixture.start_engine(&MemoryStore::default()).get_store().clone();
    let engine =
        Engine::new(process.clone(), process, MarkedSigner(fixture.world.lock().keys.clone()));
    fixture.interrupt_engine(engine, build_request(Kind::Transfer, Some("may"), row_count)).await;
    let actions = fixture.world.lock().seen_actions.clone();
    actions[..paid_count].iter().for_each(|it| fixture.world.lock().log_action(it).unwrap());
    fixture.start_engine(&MemoryStore::default()).lookup("may").await.unwrap().outcome
}

#[test]
#[should_panic(expected = "the payroll is shown as paid")]
fn unfinished_payroll_with_accidental_marks_is_open_on_another_device() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let outcome = look_up_marked_payroll(fixture, 3, 2).await;
        assert!(matches!(outcome, Outcome::Open(_)), "the payroll is shown as paid");
    });
}

#[test]
#[should_panic(expected = "the transfer is shown as open")]
fn transfer_with_an_accidental_mark_is_paid_on_another_device() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let outcome = look_up_marked_payroll(fixture, 1, 1).await;
        assert!(matches!(outcome, Outcome::Paid), "the transfer is shown as open");
    });
}

#[test]
#[should_panic(expected = "the trimmed name pays again")]
fn name_that_was_paid_with_white_space_is_not_paid_again_without_it() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let request = build_request(Kind::Transfer, Some("may"), 1);
        let plan = fixture.start_engine(&fixture.store).prepare(request.clone()).await.unwrap();
        let mut record = plan.get_record().clone();
        record.id = "may ".to_owned();
        let Method::Chained { key, .. } = &mut record.method else { unreachable!() };
        *key = IdempotencyKey::from_text(&record.id).unwrap();
        fixture.store.save_record(&record).await.unwrap();
        assert_paid(&fixture.resume(&fixture.store, &record.id).await, 1);
        drop(fixture.pay(request.clone()).await);
        assert_eq!(fixture.count_executions(&request.rows[0]), 1, "the trimmed name pays again");
    });
}
