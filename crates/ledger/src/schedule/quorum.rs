//! A quorum that certifies any log without running consensus, for tests and misbehaving nodes.

use alloc::vec::Vec;
use core::ops::Range;

use tovana_protocol::base::{Checkpoint, OutputKey, PostedSegments, Prefix, PrefixSegments, Tag};
use tovana_protocol::merkle::{self, Accumulator};
use tovana_protocol::{
    BaseHeight, CertifiedHeader, Committee, Digest, FinalityCertificate, Genesis, Header,
    NetworkId, SecretKey, Segment,
};

use super::{CheckpointRecord, pack_post};
use crate::Rules;

#[derive(Clone)]
pub struct Quorum {
    network_id: NetworkId,
    pub rules: Rules,
    /// In ascending order of address.
    keys: Vec<SecretKey>,
    pub segments: Vec<Segment>,
    /// Describes `segments`. A caller may edit it to make the quorum lie.
    pub header: Header,
    log: Accumulator,
    digests: Vec<Digest>,
}

impl Quorum {
    /// `keys` are those of the whole committee.
    pub fn new(genesis: &Genesis, mut keys: Vec<SecretKey>) -> Self {
        keys.sort_by_key(SecretKey::get_address);
        Self {
            network_id: genesis.compute_network_id(),
            rules: Rules::from_genesis(genesis),
            keys,
            segments: Vec::new(),
            header: Header::from_genesis(genesis),
            log: Accumulator::default(),
            digests: Vec::new(),
        }
    }

    /// Signs all later checkpoints as the committee of `keys`.
    pub fn replace_keys(&mut self, mut keys: Vec<SecretKey>) {
        keys.sort_by_key(SecretKey::get_address);
        self.keys = keys;
    }

    pub fn append_segment(&mut self, segment: Segment) {
        if let Segment::Import(height) = segment {
            self.header.base_height = height;
        }
        let digest = segment.compute_digest();
        self.log.append(digest);
        self.digests.push(digest);
        self.header.height = self.header.height.next();
        self.header.segment_count += 1;
        self.header.byte_count += segment.count_bytes() as u64;
        self.header.log_root = self.log.compute_root();
        self.segments.push(segment);
    }

    /// Returns this quorum as it was when its log had `segment_count` segments.
    pub fn truncate_log(mut self, segment_count: u64) -> Self {
        let mut segments = core::mem::take(&mut self.segments);
        let byte_count: usize = segments.iter().map(Segment::count_bytes).sum();
        segments.truncate(segment_count as usize);
        self.header.byte_count -= byte_count as u64;
        (self.header.segment_count, self.log, self.digests) = Default::default();
        let mut base_height = BaseHeight(0);
        for segment in segments {
            if let Segment::Import(height) = segment {
                base_height = base_height.max(height);
            }
            self.append_segment(segment);
        }
        self.header.base_height = base_height;
        self
    }

    pub fn certify_header(&self, view: u64, parent_view: u64) -> CertifiedHeader {
        let mut certificate =
            FinalityCertificate { epoch: 0, view, parent_view, votes: Vec::new() };
        let message =
            certificate.build_vote_message(&self.network_id, &self.header.compute_digest());
        certificate.votes =
            (0..).zip(self.keys.iter().map(|key| key.sign_message(&message))).collect();
        CertifiedHeader { header: self.header.clone(), certificate }
    }

    /// Returns a checkpoint of the segments from index `start` on.
    pub fn sign_checkpoint(&self, start: u64) -> Checkpoint {
        Checkpoint {
            certified_header: self.certify_header(1, 0),
            committee: self.keys.iter().map(SecretKey::get_address).collect::<Committee>(),
            extension: self
                .rules
                .prove_extension(&self.build_log(start..self.header.segment_count)),
            poster_key: OutputKey([1; 32]),
        }
    }

    /// Returns the posts that answer a demand for the checkpoint of `range`.
    pub fn build_posts(&self, checkpoint_index: u64, range: Range<u64>) -> Vec<PostedSegments> {
        let log = self.build_log(range.clone());
        let mut segments =
            range.map(|index| (index, self.segments[index as usize].clone())).peekable();
        core::iter::from_fn(|| pack_post(checkpoint_index, &log, &mut segments)).collect()
    }

    /// Returns the tags that name the current header as a prefix of the demanded `checkpoint`, and
    /// then post its data.
    pub fn build_prefix_tags(&self, checkpoint: &CheckpointRecord) -> Vec<Tag> {
        let (checkpoint_index, start) = (checkpoint.index, checkpoint.get_segment_range().start);
        let prefix = Prefix { checkpoint_index, checkpoint: self.sign_checkpoint(start) };
        let header_digest = self.header.compute_digest();
        let posts = self.build_posts(checkpoint_index, start..self.header.segment_count);
        let wrap_post = |post| Tag::PrefixSegments(PrefixSegments { header_digest, post });
        [Tag::Prefix(prefix.into())].into_iter().chain(posts.into_iter().map(wrap_post)).collect()
    }

    fn build_log(&self, range: Range<u64>) -> merkle::Tree {
        let mut digests = self.digests[..range.end as usize].iter().copied();
        let mut prefix = Accumulator::default();
        digests.by_ref().take(range.start as usize).for_each(|digest| prefix.append(digest));
        let mut log = merkle::Tree::from_accumulator(&prefix);
        digests.for_each(|digest| log.append(digest));
        log
    }
}
