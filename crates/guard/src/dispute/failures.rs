//! Combines the results of a duty's many tasks into its one health report.

use std::collections::BTreeMap;
use std::fmt::Display;

use parking_lot::Mutex;

use crate::health::{Duty, Health};

pub struct Failures<K> {
    duty: Duty,
    messages: Mutex<BTreeMap<K, String>>,
}

impl<K: Ord + Display> Failures<K> {
    pub fn new(duty: Duty) -> Self {
        Self { duty, messages: Mutex::default() }
    }

    /// The duty fails for as long as the last result of any key is an error.
    pub fn report_result(&self, health: &Health, key: K, result: Result<(), impl Display>) {
        let mut messages = self.messages.lock();
        match result.map_err(|error| format!("{key}: {error:#}")) {
            Ok(()) => messages.remove(&key),
            Err(message) => messages.insert(key, message),
        };
        health.report(self.duty, messages.values().next().map_or(Ok(()), Err));
    }

    /// Forgets the failures of tasks that will never report again.
    pub fn retain_keys(&self, health: &Health, is_running: impl Fn(&K) -> bool) {
        let mut messages = self.messages.lock();
        messages.retain(|key, _| is_running(key));
        health.report(self.duty, messages.values().next().map_or(Ok(()), Err));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_success_of_one_task_does_not_hide_the_failure_of_another() {
        let (failures, health) = (Failures::new(Duty::Game), Health::default());
        failures.report_result(&health, 1, Err("no trace"));
        failures.report_result(&health, 2, Ok::<_, &str>(()));
        assert_eq!(health.list_failures()[&Duty::Game], "1: no trace");
        failures.report_result(&health, 1, Ok::<_, &str>(()));
        assert!(health.list_failures().is_empty());
    }

    #[test]
    fn failure_ends_with_its_task() {
        let (failures, health) = (Failures::new(Duty::Game), Health::default());
        [1, 2]
            .into_iter()
            .for_each(|key| failures.report_result(&health, key, Err("no acceptance")));
        failures.retain_keys(&health, |key| *key == 2);
        assert_eq!(health.list_failures()[&Duty::Game], "2: no acceptance");
        failures.retain_keys(&health, |_| false);
        assert!(health.list_failures().is_empty());
    }
}
