//! Doubly linked lists in the store.
//!
//! The store is keyed by digests and cannot be scanned. These lists give an order to the records
//! that services enumerate, and each change touches at most three of their nodes.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_state::{ReadStore, Store};

use super::{Prefix, Table};

/// A family of lists of distinct items `I`, one for each name `N`.
///
/// Each list is a ring through a sentinel, the node `None`. An empty list stores nothing.
pub(crate) struct Lists<N, I>(Table<(N, Option<I>), Links<I>>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Links<I> {
    previous: Option<I>,
    next: Option<I>,
}

impl<N, I> Lists<N, I>
where
    N: Copy + BorshSerialize,
    I: Copy + BorshSerialize + BorshDeserialize,
{
    pub const fn new(prefix: Prefix) -> Self {
        Self(Table::new(prefix))
    }

    pub fn get_first(&self, store: &impl ReadStore, name: N) -> Option<I> {
        self.get_links(store, name, None).next
    }

    pub fn contains(&self, store: &impl ReadStore, name: N, item: I) -> bool {
        self.0.contains(store, &(name, Some(item)))
    }

    pub fn iterate(self, store: &impl ReadStore, name: N) -> impl Iterator<Item = I> {
        let first = self.get_first(store, name);
        self.iterate_from(store, name, first)
    }

    /// `first` must be in the list.
    pub fn iterate_from(
        self,
        store: &impl ReadStore,
        name: N,
        first: Option<I>,
    ) -> impl Iterator<Item = I> {
        core::iter::successors(first, move |&item| self.get_links(store, name, Some(item)).next)
    }

    pub fn iterate_backward(self, store: &impl ReadStore, name: N) -> impl Iterator<Item = I> {
        let last = self.get_links(store, name, None).previous;
        core::iter::successors(last, move |&item| self.get_links(store, name, Some(item)).previous)
    }

    /// `item` must not be in the list.
    pub fn push_back(&self, store: &mut impl Store, name: N, item: I) {
        let previous = self.get_links(store, name, None).previous;
        self.insert(store, name, item, Links { previous, next: None });
    }

    /// `item` must not be in the list.
    pub fn push_front(&self, store: &mut impl Store, name: N, item: I) {
        let next = self.get_first(store, name);
        self.insert(store, name, item, Links { previous: None, next });
    }

    /// Does nothing if `item` is not in the list.
    pub fn remove(&self, store: &mut impl Store, name: N, item: I) {
        let Some(Links { previous, next }) = self.0.get(store, &(name, Some(item))) else { return };
        self.0.remove(store, &(name, Some(item)));
        if previous.is_none() && next.is_none() {
            self.0.remove(store, &(name, None));
        } else {
            self.relink(store, name, previous, |links| links.next = next);
            self.relink(store, name, next, |links| links.previous = previous);
        }
    }

    fn insert(&self, store: &mut impl Store, name: N, item: I, neighbours: Links<I>) {
        self.0.set(store, &(name, Some(item)), &neighbours);
        self.relink(store, name, neighbours.previous, |links| links.next = Some(item));
        self.relink(store, name, neighbours.next, |links| links.previous = Some(item));
    }

    fn relink(
        &self,
        store: &mut impl Store,
        name: N,
        node: Option<I>,
        change: impl FnOnce(&mut Links<I>),
    ) {
        let mut links = self.get_links(store, name, node);
        change(&mut links);
        self.0.set(store, &(name, node), &links);
    }

    fn get_links(&self, store: &impl ReadStore, name: N, node: Option<I>) -> Links<I> {
        self.0.get(store, &(name, node)).unwrap_or(Links { previous: None, next: None })
    }
}
