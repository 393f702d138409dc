//! A look at a wave's broadcast before the wave is complete.
//!
//! A wave of unordered input, or one with a hot key, closes late. If it went direct only then, the
//! switch would have been idle or wasted until that time. So the first stage may reduce the segments
//! that have arrived so far. Only the size of the result is used, and nothing waits for it: a preview
//! that fails or is lost merely looks small.

use super::Stage;
use super::partitions::SegmentState;
use crate::job::context::Context;
use sluice_protocol::*;
use std::collections::BTreeSet;

/// The latest preview of a wave.
#[derive(Default)]
pub(in crate::job) struct Preview {
    /// The size of the segments that it was given, and of what it has made of them so far.
    pub read_bytes: u64,
    pub broadcast_bytes: u64,
    running: BTreeSet<MapOutputId>,
}

/// How far a stage's maps and its shuffle have come in a wave.
pub(in crate::job) struct Sent {
    /// The bytes of segments for each byte of the sources that they were made from.
    pub part: f64,
    /// The size of those that are at their reducers.
    pub delivered_bytes: u64,
}

impl Stage {
    pub fn preview(&self, wave: Wave) -> &Preview {
        &self.waves[wave as usize].preview
    }

    pub fn sent(&self, wave: Wave) -> Sent {
        let state = &self.waves[wave as usize];
        let (mut bytes, mut delivered_bytes) = (0.0, 0u64);
        for entry in self.plan.partitions_of(wave).map(|partition| &self.partitions[partition]) {
            bytes += if entry.is_divided { 0.0 } else { entry.bytes as f64 };
            delivered_bytes = delivered_bytes.wrapping_add(entry.delivered_bytes);
        }
        Sent { part: bytes / state.mapped_bytes().max(1) as f64, delivered_bytes }
    }

    /// Has each reducer of a wave reduce what it has received.
    pub fn start_preview(&mut self, cx: &mut Context, wave: Wave) {
        let mut preview =
            Preview { read_bytes: self.sent(wave).delivered_bytes, ..Preview::default() };
        for partition in self.plan.partitions_of(wave) {
            let entry = &self.partitions[partition];
            let delivered = entry.segments.iter().filter(|it| it.state == SegmentState::AtReducer);
            let inputs = Vec::from_iter(delivered.map(|segment| segment.map_output));
            let is_ready = |id: &_| cx.cluster.has_attachments(*id, &cx.job.program);
            if let Some(reducer) = entry.reducer.filter(is_ready).filter(|_| !inputs.is_empty()) {
                let output = MapOutputId(cx.cluster.fresh_id());
                let task = StageTask {
                    output,
                    stage: self.index,
                    step: StageStep::Reduce(partition),
                    inputs,
                    broadcasts: Vec::new(),
                    base: BaseInput::default(),
                    exclusive: Exclusive::default(),
                    digest: StageTask::PREVIEW_DIGEST,
                };
                cx.cluster.send(reducer, FromLeader::RunStage(cx.job.id, task));
                preview.running.insert(output);
            }
        }
        self.waves[wave as usize].preview = preview;
    }

    pub(super) fn previewed(&mut self, output: StageOutput) {
        for Preview { running, broadcast_bytes, .. } in
            self.waves.iter_mut().map(|it| &mut it.preview)
        {
            if running.remove(&output.id) {
                let sizes = output.segments.iter().map(|segment| segment.bytes);
                *broadcast_bytes = sizes.fold(*broadcast_bytes, u64::saturating_add);
            }
        }
    }
}
