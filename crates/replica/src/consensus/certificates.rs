//! Sends certificates only when they may be needed.
//!
//! The engine broadcasts every certificate, which is half of its messages and most of its bytes.
//! Votes go to everyone too, so each operator usually assembles the certificate itself. Therefore
//! a certificate waits, and is dropped if a later finalization makes it useless meanwhile. A few
//! peers get each finalization at once, so faulty voters cannot leave an operator behind.

use std::collections::VecDeque;
use std::time::Duration;

use commonware_codec::Decode;
use commonware_consensus::Viewable;
use commonware_consensus::types::View;
use commonware_cryptography::certificate::{Scheme as _, Verifier};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::Scheme;
use super::activity::Certificate;
use crate::runtime::{self, Instant};

pub const MAX_QUEUED_CERTIFICATES: usize = 256;
/// Longer than the time between two finalizations under load.
const HOLD_TIME: Duration = Duration::from_millis(150);
/// While no certificate forms, the last one is repeated for the peers that may have lost it.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const IMMEDIATE_RECIPIENT_COUNT: usize = 2;

#[derive(Default)]
struct HeldCertificates {
    /// The time to send each, and the first view whose finalization makes it useless.
    queue: VecDeque<(Instant, View, IoBuf)>,
}

impl HeldCertificates {
    fn hold(&mut self, superseding_view: View, message: IoBuf) {
        self.queue.push_back((Instant::now() + HOLD_TIME, superseding_view, message));
    }

    fn record_finalization(&mut self, view: View) {
        self.queue.retain(|(_, superseding_view, _)| *superseding_view > view);
    }

    async fn wait_for_due(&mut self) -> Option<IoBuf> {
        runtime::sleep_until(self.queue.front()?.0).await;
        self.queue.pop_front().map(|(.., message)| message)
    }
}

/// Relays the engine's encoded certificates until it stops.
pub async fn relay_certificates(
    scheme: Scheme,
    mut messages: mpsc::Receiver<IoBuf>,
    mut sender: impl Sender<PublicKey = PublicKey>,
) {
    let peers = Vec::from_iter(scheme.participants().iter().cloned());
    let mut held = HeldCertificates::default();
    let mut last_message = None;
    loop {
        let message = runtime::select! {
            message = messages.recv() => message,
            Some(due) = held.wait_for_due() => {
                sender.send(Recipients::All, due, true);
                continue;
            }
            () = runtime::sleep(REPEAT_INTERVAL) => {
                if let Some(last) = &last_message {
                    sender.send(Recipients::All, IoBuf::clone(last), true);
                }
                continue;
            }
        };
        let Some(message) = message else { return };
        last_message = Some(message.clone());
        match Certificate::decode_cfg(message.clone(), &scheme.certificate_codec_config()) {
            Ok(Certificate::Notarization(notarization)) => held.hold(notarization.view(), message),
            Ok(Certificate::Finalization(finalization)) => {
                let few = peers
                    .sample(&mut runtime::get_rng(), IMMEDIATE_RECIPIENT_COUNT)
                    .cloned()
                    .collect();
                sender.send(Recipients::Some(few), message.clone(), true);
                held.record_finalization(finalization.view());
                held.hold(finalization.view().next(), message);
            }
            // It is rare, and the next leader waits for it.
            _ => drop(sender.send(Recipients::All, message, true)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_what_no_finalization_covers_goes_out() {
        let mut held = HeldCertificates::default();
        (1..=3).for_each(|view| held.hold(View::new(view), vec![view as u8].into()));
        held.record_finalization(View::new(2));
        assert_eq!(held.wait_for_due().await, Some(vec![3].into()));
        assert_eq!(held.wait_for_due().await, None);
    }
}
