//! The engine's signer, which for a joint account collects each signature from its signers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};
use tovana_joint::{Commitments, Encoded, JointAccount};
use tovana_keys::Keys;
use tovana_protocol::{Address, NetworkId, Signature, SignedAction};
use tovana_wallet::{Error as EngineError, Signer, Subject};

use super::{Exchange, SigningRequest};
use crate::error::{Error, Result};

/// How long an exchange waits for a request.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A signer is present for this long after its last exchange.
const PRESENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A signature holds a nonce, so a signer that has left must not delay other payments for longer.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct AccountSigner {
    /// With a joint account, they supply only the keys of connectors.
    pub keys: Keys,
    pub coordinator: Option<Arc<Coordinator>>,
}

pub struct Coordinator {
    account: JointAccount,
    sessions: Mutex<HashMap<Subject, Arc<Session>>>,
}

/// The signers that approve one subject.
#[derive(Default)]
struct Session {
    /// By signer's index.
    signers: watch::Sender<BTreeMap<u16, Presence>>,
    /// Each signer works on one request at a time.
    turn: tokio::sync::Mutex<()>,
}

struct Presence {
    time: Instant,
    /// The commitment of the open exchange, and the sender of its answer.
    offer: Option<(Encoded, oneshot::Sender<SigningRequest>)>,
    part_sender: Option<oneshot::Sender<Encoded>>,
}

impl Signer for AccountSigner {
    fn get_address(&self) -> Address {
        self.coordinator
            .as_ref()
            .map_or_else(|| self.keys.get_address(), |it| it.account.get_address())
    }

    fn is_local(&self) -> bool {
        self.coordinator.is_none()
    }

    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        entropy: [u8; 32],
    ) -> std::result::Result<Signature, EngineError> {
        match &self.coordinator {
            Some(coordinator) => coordinator.collect_signature(network_id, unsigned).await,
            None => self.keys.sign_action(network_id, unsigned, entropy).await,
        }
    }

    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        self.keys.derive_secret(purpose, context)
    }
}

impl Coordinator {
    pub fn new(account: JointAccount) -> Self {
        Self { account, sessions: Mutex::default() }
    }

    pub fn count_approvals(&self, subject: Subject) -> usize {
        self.sessions.lock().get(&subject).map_or(0, |session| session.count_present())
    }

    pub fn check_approvals(&self, subject: Subject) -> std::result::Result<(), EngineError> {
        let (count, threshold) = (self.count_approvals(subject), self.account.threshold);
        let command = if subject.is_cancellation { "reject" } else { "approve" };
        (count >= threshold.into()).then_some(()).ok_or_else(|| {
            EngineError::Unapproved(format!(
                "{threshold} signers must run `tovana joint {command}` at the same time"
            ))
        })
    }

    /// Returns the future of the request for the exchange's commitment.
    pub fn accept_exchange(
        &self,
        subject: Subject,
        Exchange { signer_index, commitment, signature_part, .. }: Exchange,
    ) -> Result<impl Future<Output = Option<SigningRequest>> + use<>> {
        let signer_count = self.account.count_signers();
        if !(1..=signer_count).contains(&signer_index.into()) {
            let message = format!("signer_index is {signer_index}; expected 1 to {signer_count}");
            return Err(Error::from_malformed(message));
        }
        let ((sender, request), mut sessions) = (oneshot::channel(), self.sessions.lock());
        sessions.retain(|_, session| session.count_present() > 0);
        let presence =
            Presence { time: Instant::now(), offer: Some((commitment, sender)), part_sender: None };
        sessions.entry(subject).or_default().signers.send_modify(|signers| {
            let part_sender = signers.insert(signer_index, presence).and_then(|it| it.part_sender);
            if let Some((sender, part)) = part_sender.zip(signature_part) {
                // The signature may have timed out.
                sender.send(part).ok();
            }
        });
        Ok(async move { timeout(EXCHANGE_TIMEOUT, request).await.ok()?.ok() })
    }

    /// Fails at once without enough signers, so that a payment which waits for people holds no nonce.
    async fn collect_signature(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
    ) -> std::result::Result<Signature, EngineError> {
        let refuse = |reason: &str| EngineError::Unapproved(reason.to_owned());
        let subject = Subject::from_action(unsigned.sender, &unsigned.action);
        let subject = subject.ok_or_else(|| refuse("signers approve only an action with a key"))?;
        self.check_approvals(subject)?;
        let session = self.sessions.lock().entry(subject).or_default().clone();
        let round = async {
            let _turn = session.turn.lock().await;
            loop {
                if let Some(result) =
                    session.run_round(self.account.threshold.into(), unsigned).await
                {
                    return result;
                }
            }
        };
        let (commitments, parts) = timeout(SIGNATURE_TIMEOUT, round)
            .await
            .map_err(|_| refuse("a signer has not answered"))?;
        let message = unsigned.build_signed_message(network_id);
        (self.account.combine_signature(&commitments, &message, &parts))
            .map_err(|error| refuse(&error.to_string()))
    }
}

impl Session {
    fn count_present(&self) -> usize {
        self.signers.borrow().values().filter(|it| it.time.elapsed() < PRESENCE_TIMEOUT).count()
    }

    /// Returns the commitments and the parts, or `None` if a signer has given no part.
    async fn run_round(
        &self,
        threshold: usize,
        unsigned: &SignedAction,
    ) -> Option<(Commitments, BTreeMap<u16, Encoded>)> {
        let is_waiting =
            |it: &Presence| it.offer.as_ref().is_some_and(|(_, sender)| !sender.is_closed());
        let has_offers = |signers: &BTreeMap<_, _>| {
            signers.values().filter(|it| is_waiting(it)).count() >= threshold
        };
        drop(self.signers.subscribe().wait_for(has_offers).await);
        let (mut commitments, mut channels) = (Commitments::new(), Vec::new());
        self.signers.send_modify(|signers| {
            for (&index, presence) in
                signers.iter_mut().filter(|(_, it)| is_waiting(it)).take(threshold)
            {
                let (part_sender, part) = oneshot::channel();
                presence.part_sender = Some(part_sender);
                if let Some((commitment, request_sender)) = presence.offer.take() {
                    commitments.insert(index, commitment);
                    channels.push((index, request_sender, part));
                }
            }
        });
        if channels.len() < threshold {
            return None;
        }
        let request =
            SigningRequest { nonce: unsigned.nonce, action: unsigned.action.clone(), commitments };
        let request_part =
            |(index, request_sender, part): (u16, oneshot::Sender<_>, oneshot::Receiver<_>)| {
                let is_sent = request_sender.send(request.clone()).is_ok();
                async move { Some((index, Some(part).filter(|_| is_sent)?.await.ok()?)) }
            };
        let parts = futures::future::join_all(channels.into_iter().map(request_part)).await;
        Some((request.commitments, parts.into_iter().collect::<Option<_>>()?))
    }
}
