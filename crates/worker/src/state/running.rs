//! The tasks of one job that have been started, and have neither finished nor been stopped.

use super::TaskKey;
use super::job::RunningTask;
use sluice_protocol::TaskId;
use std::collections::{BTreeMap, HashMap};

/// A job can have tens of thousands, so a new order is looked up without going over them.
#[derive(Default)]
pub(super) struct RunningTasks {
    tasks: BTreeMap<TaskKey, RunningTask>,
    /// The id of each, and of every attempt that it flushes, and how often it occurs. The slices of a split
    /// have the same.
    ids: HashMap<TaskId, u32>,
}

fn ids_of(task: &RunningTask) -> impl Iterator<Item = TaskId> {
    task.attempts.iter().map(|(attempt, _)| TaskId::Map(*attempt)).chain(task.id)
}

impl RunningTasks {
    pub fn insert(&mut self, key: TaskKey, task: RunningTask) {
        ids_of(&task).for_each(|id| *self.ids.entry(id).or_default() += 1);
        self.tasks.insert(key, task);
    }

    pub fn remove(&mut self, key: &TaskKey) -> Option<RunningTask> {
        let task = self.tasks.remove(key)?;
        for id in ids_of(&task) {
            if let Some(count @ 2..) = self.ids.remove(&id) {
                self.ids.insert(id, count - 1);
            }
        }
        Some(task)
    }

    /// Removes the chosen tasks, and returns their keys.
    pub fn remove_where(&mut self, is_chosen: impl Fn(&RunningTask) -> bool) -> Vec<TaskKey> {
        let chosen = self.tasks.iter().filter(|(_, task)| is_chosen(task));
        let keys = Vec::from_iter(chosen.map(|(key, _)| *key));
        keys.iter().for_each(|key| _ = self.remove(key));
        keys
    }

    pub fn has(&self, id: TaskId) -> bool {
        self.ids.contains_key(&id)
    }

    pub fn contains_key(&self, key: &TaskKey) -> bool {
        self.tasks.contains_key(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TaskKey, &RunningTask)> {
        self.tasks.iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = &TaskKey> {
        self.tasks.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &RunningTask> {
        self.tasks.values()
    }
}
