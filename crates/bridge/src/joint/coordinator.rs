//! The coordinator of one session. It is not trusted, and can only make its own session fail.

use std::collections::{BTreeMap, BTreeSet};

use tovana_protocol::{Address, Signature};

use super::{Group, Request, Response};
use crate::musig::{Aggregator, NonceBytes, PartialBytes};
use crate::presign::{Fault, FaultKind, truncate_refusal};

/// By group, then by signer, then by sighash.
type Contributions<T> = Vec<Vec<Vec<T>>>;

pub struct Coordinator {
    groups: Vec<Group>,
    requests: BTreeMap<Address, Request>,
    /// By group. `None` until the nonces have arrived.
    aggregators: Option<Vec<Aggregator>>,
}

pub enum Progress {
    Continue(Coordinator),
    /// The verified signatures, by group, then by sighash.
    Signed(Vec<Vec<Signature>>),
}

impl Coordinator {
    pub fn new(groups: Vec<Group>) -> Self {
        let members = (groups.iter().filter(|group| !group.sighashes.is_empty()))
            .flat_map(|group| group.signers.get_members());
        let requests = members.map(|member| (member.address, Request::Open)).collect();
        Self { groups, requests, aggregators: None }
    }

    /// Returns the current round's request for each signer.
    pub fn get_requests(&self) -> &BTreeMap<Address, Request> {
        &self.requests
    }

    /// Ends the round. A signer with no entry in `responses` was silent.
    pub fn process_responses(
        self,
        responses: BTreeMap<Address, Response>,
    ) -> Result<Progress, Vec<Fault>> {
        let Some(aggregators) = &self.aggregators else {
            let nonces = self.collect_contributions(responses, |response| match response {
                Response::Nonces(nonces) => Some(nonces),
                _ => None,
            })?;
            return self.aggregate_nonces(nonces).map(Progress::Continue);
        };
        let partials = self.collect_contributions(responses, |response| match response {
            Response::Partials(partials) => Some(partials),
            _ => None,
        })?;
        self.aggregate_signatures(aggregators, &partials).map(Progress::Signed)
    }

    fn collect_contributions<T>(
        &self,
        mut responses: BTreeMap<Address, Response>,
        extract_lists: impl Fn(Response) -> Option<Vec<Vec<T>>>,
    ) -> Result<Contributions<T>, Vec<Fault>> {
        let mut contributions: Contributions<T> = self.groups.iter().map(|_| Vec::new()).collect();
        let mut add_response = |signer: &Address| {
            let lists = match responses.remove(signer).ok_or(FaultKind::Silent)? {
                Response::Refused(refusal) => Err(FaultKind::Refused(truncate_refusal(refusal))),
                response => extract_lists(response).ok_or(FaultKind::MalformedResponse),
            };
            let mut lists = lists?.into_iter();
            let groups = self.groups.iter().zip(&mut contributions);
            for (group, contribution) in groups.filter(|(group, _)| group.needs_signer(signer)) {
                let list = lists.next().filter(|list| list.len() == group.sighashes.len());
                contribution.push(list.ok_or(FaultKind::MalformedResponse)?);
            }
            Ok(())
        };
        let faults: Vec<_> = (self.requests.keys())
            .filter_map(|signer| Some(Fault { signer: *signer, kind: add_response(signer).err()? }))
            .collect();
        if faults.is_empty() { Ok(contributions) } else { Err(faults) }
    }

    fn aggregate_nonces(self, nonces: Contributions<NonceBytes>) -> Result<Self, Vec<Fault>> {
        let results = (self.groups.iter().zip(nonces))
            .map(|(group, nonces)| Aggregator::from_nonces(group, nonces));
        let aggregators = self.collect_results(results, &FaultKind::InvalidNonce)?;
        let mut by_signer = BTreeMap::new();
        for (group, aggregator) in self.groups.iter().zip(&aggregators) {
            let nonces = aggregator.serialize_nonces();
            let members = group.signers.get_members().iter();
            for (member, first_nonce) in members.zip(aggregator.list_first_nonces()) {
                let (_, lists) =
                    by_signer.entry(member.address).or_insert((first_nonce, Vec::new()));
                lists.push(nonces.clone());
            }
        }
        let requests = by_signer.into_iter().map(|(signer, (first_nonce, aggregate_nonces))| {
            (signer, Request::Sign { first_nonce, aggregate_nonces })
        });
        Ok(Self { requests: requests.collect(), aggregators: Some(aggregators), ..self })
    }

    fn aggregate_signatures(
        &self,
        aggregators: &[Aggregator],
        partials: &Contributions<PartialBytes>,
    ) -> Result<Vec<Vec<Signature>>, Vec<Fault>> {
        let results = (self.groups.iter().zip(aggregators).zip(partials)).map(
            |((group, aggregator), partials)| aggregator.aggregate_signatures(group, partials),
        );
        self.collect_results(results, &FaultKind::InvalidPartialSignature)
    }

    /// `results` is by group. An error holds the indexes of that group's faulty signers.
    fn collect_results<T>(
        &self,
        results: impl Iterator<Item = Result<T, Vec<usize>>>,
        kind: &FaultKind,
    ) -> Result<Vec<T>, Vec<Fault>> {
        let (mut values, mut faulty_signers) = (Vec::new(), BTreeSet::new());
        for (group, result) in self.groups.iter().zip(results) {
            let get_address = |index: usize| group.signers.get_members()[index].address;
            match result {
                Ok(value) => values.push(value),
                Err(indexes) => faulty_signers.extend(indexes.into_iter().map(get_address)),
            }
        }
        if values.len() == self.groups.len() {
            return Ok(values);
        }
        Err(faulty_signers.into_iter().map(|signer| Fault { signer, kind: kind.clone() }).collect())
    }
}
