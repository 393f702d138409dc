//! The way from a partition that looks large to a [`Division`] in the job's plan.
//!
//! ```text
//! the policy finds it large ─► its mappers sample its keys ─► the cuts are proposed ─► committed
//! ```
//!
//! Nothing here needs to outlive the leader. Until a division is committed the partition goes on as
//! before, except that its part is not copied.

use super::context::Context;
use super::policy::MapView;
use super::policy::division::{self, Large};
use super::stage::Stage;
use crate::tuning::{MAX_INQUIRIES, MAX_INQUIRIES_AT_ONCE, SAMPLE_TIMEOUT};
use sluice_catalog::Change;
use sluice_plan::{Density, Sample};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Divisions {
    inquiries: BTreeMap<Partition, Inquiry>,
    /// The size at which each partition was last sampled.
    sampled_at: BTreeMap<Partition, u64>,
    /// How many inquiries there have been.
    count: usize,
}

/// A partition that is being sampled, or whose division has been proposed.
struct Inquiry {
    pieces: u32,
    /// The workers that have yet to answer. There are none once it has been proposed.
    awaited: Vec<NodeId>,
    bytes: Sample,
    rows: Density,
    /// When to stop waiting for those, or for the commit.
    until: Time,
}

impl Divisions {
    /// The workers to ask about a large partition, unless it has been sampled at about this size.
    pub fn samplers(&self, view: &MapView, stages: &[Stage], large: &Large) -> Vec<NodeId> {
        let has_grown =
            self.sampled_at.get(&large.partition).is_none_or(|it| large.size / 2 >= *it);
        let has_room = self.inquiries.len() < MAX_INQUIRIES_AT_ONCE && self.count < MAX_INQUIRIES;
        match has_grown && has_room && !self.inquiries.contains_key(&large.partition) {
            true => division::samplers(view, &stages[large.stage], large.partition),
            false => Vec::new(),
        }
    }

    pub fn inquire(&mut self, cx: &mut Context, last: &mut Stage, large: Large, of: Vec<NodeId>) {
        let Large { partition, pieces, size, .. } = large;
        if of.is_empty() {
            return;
        }
        of.iter().for_each(|it| cx.cluster.send(*it, FromLeader::Sample(cx.job.id, partition)));
        let ((bytes, rows), until) = (Default::default(), cx.now() + SAMPLE_TIMEOUT);
        self.inquiries.insert(partition, Inquiry { pieces, awaited: of, bytes, rows, until });
        self.sampled_at.insert(partition, size);
        self.count += 1;
        last.hold_copy(partition, true);
    }

    pub fn sampled(&mut self, cx: &mut Context, worker: NodeId, sample: PartitionSample) {
        let PartitionSample { partition, bytes, sample, skew_sample } = sample;
        let Some(inquiry) = self.inquiries.get_mut(&partition) else { return };
        let Some(at) = inquiry.awaited.iter().position(|it| *it == worker) else { return };
        inquiry.bytes.add(sample, None, bytes);
        inquiry.rows.add(skew_sample.rows, skew_sample.threshold);
        inquiry.awaited.swap_remove(at);
        if inquiry.awaited.is_empty() {
            inquiry.propose(cx, partition);
        }
    }

    /// Makes do with the samples that have come in time, and ends the inquiries that are settled.
    pub fn tick(&mut self, cx: &mut Context, last: &mut Stage) {
        self.inquiries.retain(|partition, inquiry| {
            if inquiry.until <= cx.now() && !inquiry.awaited.is_empty() {
                inquiry.propose(cx, *partition);
            }
            let is_over = inquiry.until <= cx.now() || last.plan().is_divided(*partition);
            if is_over {
                last.hold_copy(*partition, false);
                cx.reconcile_in(Duration::ZERO);
            }
            !is_over
        });
    }
}

impl Inquiry {
    fn propose(&mut self, cx: &mut Context, partition: Partition) {
        let Some(plan) = cx.job.plan.clone() else { return };
        let bytes = std::mem::take(&mut self.bytes);
        let cuts = division::cuts(&plan.keys_of(partition), self.pieces, bytes, &self.rows);
        let division = Division { partition, cuts };
        (self.awaited, self.until) = (Vec::new(), cx.now());
        if plan.divided(&division).is_some() {
            tracing::info!(partition, pieces = division.cuts.len() + 1, "dividing a partition");
            cx.cluster.propose(Change::Divide((cx.job.id, division)), None);
            self.until = cx.now() + SAMPLE_TIMEOUT;
        }
    }
}
