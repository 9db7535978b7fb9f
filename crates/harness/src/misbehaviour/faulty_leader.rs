//! An operator that votes honestly but wastes its terms as leader.

use std::time::{Duration, SystemTime};

use anyhow::{Context as _, bail};
use futures::future::BoxFuture;
use tovana_protocol::{Operation, Segment, merkle};
use tovana_replica::{Block, Interceptor};

#[derive(Clone, Copy)]
enum Fault {
    Slow(Duration),
    /// Leaves out this percentage of senders.
    Censor(u8),
    Invalid,
}

pub(super) struct FaultyLeader {
    fault: Fault,
    start_time: SystemTime,
}

impl FaultyLeader {
    fn get_fault(&self) -> Option<Fault> {
        (SystemTime::now() >= self.start_time).then_some(self.fault)
    }
}

impl Interceptor for FaultyLeader {
    fn admits(&self, operation: &Operation) -> bool {
        let Some(Fault::Censor(percent)) = self.get_fault() else { return true };
        let key_byte =
            if let Operation::Signed(action) = operation { action.sender.0[0] } else { 0 };
        u32::from(key_byte) * 100 / 256 >= percent.into()
    }

    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let (block, delay) = match self.get_fault() {
            Some(Fault::Slow(delay)) => (block, delay),
            Some(Fault::Invalid) => (
                block.replace_segments(log, vec![Segment::Operations(vec![vec![0; 150]])]),
                Duration::ZERO,
            ),
            Some(Fault::Censor(_)) | None => (block, Duration::ZERO),
        };
        Box::pin(async move {
            tokio::time::sleep(delay).await;
            Some(block)
        })
    }
}

/// `argument` is `empty`, `invalid`, `slow=MILLISECONDS` or `censor=PERCENT`. With `,from=TIME`
/// after it, the leader is honest until that UTC time.
pub(super) fn parse_leader(argument: &str) -> anyhow::Result<FaultyLeader> {
    let (fault, start_time) = match argument.split_once(",from=") {
        Some((fault, time)) => (
            fault,
            humantime::parse_rfc3339_weak(time).with_context(|| format!("from is {time:?}"))?,
        ),
        None => (argument, SystemTime::UNIX_EPOCH),
    };
    let describe = || format!("leader fault {fault:?} has no valid number");
    let fault = match fault.split_once('=').unwrap_or((fault, "")) {
        ("empty", "") => Fault::Censor(100),
        ("invalid", "") => Fault::Invalid,
        ("slow", delay) => {
            Fault::Slow(Duration::from_millis(delay.parse().with_context(describe)?))
        }
        ("censor", percent) => Fault::Censor(percent.parse().with_context(describe)?),
        _ => bail!(
            "leader fault is {fault:?}; expected empty, invalid, slow=MILLISECONDS or censor=PERCENT"
        ),
    };
    Ok(FaultyLeader { fault, start_time })
}
