//! The shorter logs that replace a void checkpoint from era 3 on.

use tovana_protocol::Digest;
use tovana_protocol::base::{Prefix, PrefixSegments};

use super::{Checkpoint, Schedule};

/// The prefixes of one demanded checkpoint.
#[derive(Clone, Default)]
pub(super) struct Prefixes {
    /// Each with its header's digest.
    incomplete: Vec<(Digest, Checkpoint)>,
    /// In the order in which their last segments were posted.
    complete: Vec<(Digest, Checkpoint)>,
}

impl Prefixes {
    /// The earliest wins a tie.
    fn into_longest(self) -> Option<Checkpoint> {
        let newest_first = self.complete.into_iter().rev().map(|(_, prefix)| prefix);
        newest_first.max_by_key(|prefix| prefix.end.log.get_leaf_count())
    }
}

impl Schedule {
    pub(super) fn accept_prefix(&mut self, posted: &Prefix) -> Option<()> {
        let demanded = self.pending.get(&posted.checkpoint_index).filter(|it| it.is_withheld())?;
        let header = &posted.checkpoint.certified_header.header;
        let (digest, Prefixes { incomplete, complete }) =
            (header.compute_digest(), &demanded.prefixes);
        let is_new = incomplete.iter().chain(complete).all(|(named, _)| *named != digest);
        (is_new && header.segment_count < demanded.end.log.get_leaf_count()).then_some(())?;
        let prefix = Checkpoint {
            height: demanded.height,
            window_end: demanded.window_end,
            is_demanded: true,
            ..self.verify_checkpoint(&demanded.start, &posted.checkpoint)?
        };
        self.pending.get_mut(&posted.checkpoint_index)?.prefixes.incomplete.push((digest, prefix));
        Some(())
    }

    pub(super) fn accept_prefix_post(&mut self, posted: &PrefixSegments) -> Option<()> {
        let demanded = self.pending.get_mut(&posted.post.checkpoint_index)?;
        let is_withheld = demanded.is_withheld();
        let Prefixes { incomplete, complete } = is_withheld.then_some(&mut demanded.prefixes)?;
        let index = incomplete.iter().position(|(digest, _)| *digest == posted.header_digest)?;
        incomplete[index].1.add_post(&posted.post)?;
        (!incomplete[index].1.is_withheld()).then(|| complete.push(incomplete.remove(index)))
    }

    /// No checkpoint may be pending.
    pub(super) fn admit_longest_prefix(&mut self, void_checkpoint: Checkpoint) {
        if let Some(mut prefix) = void_checkpoint.prefixes.into_longest() {
            prefix.import_cost = self.charge_imports(prefix.imported_height);
            prefix.is_discounted = self.has_discount();
            self.pending.insert(self.checkpoint_count, prefix);
            self.checkpoint_count += 1;
        }
    }
}
