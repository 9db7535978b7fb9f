//! The services of an honest guard process, besides those of [`tovana_guard`].

use crate::{Context, Service};

/// Each topic decides from [`Context::kind`](crate::Shared::kind) which services it needs.
const TOPICS: &[fn(&Context) -> Vec<Service>] = &[
    crate::deposit::build_services,
    crate::membership::build_services,
    crate::admin::build_services,
    crate::exits::build_services,
    crate::query::build_services,
    crate::checkpoint::build_services,
];

pub(crate) fn build_default_services(context: &Context) -> Vec<Service> {
    TOPICS.iter().flat_map(|build_services| build_services(context)).collect()
}
