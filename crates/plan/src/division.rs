//! Whether a job would end sooner with one of its partitions in pieces.
//!
//! The job ends when the slower of two things does: the partition, which has one port for its
//! segments, one thread and one port for its part; and all partitions together, which share the
//! switch and the cluster's threads. A division speeds up the first, and adds to the second whatever
//! has to be done again.

use crate::Switch;
use std::ops::{Add, Mul};

/// A piece is at least so much work, since it costs each mapper a transfer.
pub const MIN_PIECE_S: f64 = 0.25;
/// About what the sample, the commit and the further tasks of a division take.
const DIVISION_OVERHEAD_S: f64 = 0.5;
/// The estimates are rough, so a division must also gain this part of the job's time.
const MIN_GAIN: f64 = 0.03;
/// It takes so many ports for each slot to keep the switch full.
const PORTS_PER_SLOT: f64 = 2.0;

/// What some partitions have yet to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// Their segments that have to cross the switch.
    pub shuffle_bytes: f64,
    /// The time that one thread needs to reduce them.
    pub reduce_s: f64,
    /// Their parts, which have to be copied.
    pub output_bytes: f64,
}

/// How a job stands.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The switch.
    pub switch: Switch,
    /// The threads of all workers.
    pub threads: f64,
    /// How long it has run.
    pub elapsed_s: f64,
    /// How long its maps will go on.
    pub mapping_s: f64,
    /// Whether no partition is reduced before those have ended.
    pub has_one_wave: bool,
    /// What all of its partitions have left to do.
    pub all: Work,
}

/// A partition that stands out.
#[derive(Clone, Copy, Debug)]
pub struct LargePartition {
    /// How many times as large as the others it is. Its pieces need be no smaller than those.
    pub excess: f64,
    /// What it has left to do.
    pub left: Work,
    /// What its pieces would have to do, since they start afresh.
    pub afresh: Work,
    /// What else would have to be sent again.
    pub repeated_bytes: f64,
}

impl Outlook {
    /// Into how many pieces to divide a partition, if the job would then end sooner.
    pub fn pieces(&self, partition: LargePartition) -> Option<u32> {
        let LargePartition { excess, left, afresh, repeated_bytes } = partition;
        let port_s = (afresh.shuffle_bytes + afresh.output_bytes) / self.switch.port_rate;
        let for_ports = (port_s / MIN_PIECE_S).min(PORTS_PER_SLOT * f64::from(self.switch.slots));
        let useful = for_ports.max(afresh.reduce_s / MIN_PIECE_S).min(excess).min(self.threads);
        let pieces = useful.ceil().max(2.0);

        let repeated = Work { shuffle_bytes: repeated_bytes, ..Work::default() };
        let whole_s = self.end_s(left, self.all);
        let divided_s =
            self.end_s(afresh * pieces.recip(), self.all + left * -1.0 + afresh + repeated);
        let least_gain_s = DIVISION_OVERHEAD_S + MIN_GAIN * (self.elapsed_s + whole_s);
        (whole_s - divided_s > least_gain_s).then_some(pieces as u32)
    }

    /// How soon the job ends, if one reducer has `alone` to do and the cluster `all`.
    fn end_s(&self, alone: Work, all: Work) -> f64 {
        let (port_rate, capacity) = (self.switch.port_rate, self.switch.capacity());
        let held_s = if self.has_one_wave { self.mapping_s } else { 0.0 };
        let alone_s = (alone.shuffle_bytes / port_rate).max(held_s)
            + alone.reduce_s
            + alone.output_bytes / port_rate;
        let all_s = (all.shuffle_bytes / capacity).max(self.mapping_s)
            + (all.output_bytes / capacity).max(all.reduce_s / self.threads);
        alone_s.max(all_s)
    }
}

impl Work {
    /// The time that one reducer needs for it.
    pub fn alone_s(self, port_rate: f64) -> f64 {
        (self.shuffle_bytes + self.output_bytes) / port_rate + self.reduce_s
    }
}

impl Add for Work {
    type Output = Work;

    fn add(self, other: Work) -> Work {
        Work {
            shuffle_bytes: self.shuffle_bytes + other.shuffle_bytes,
            reduce_s: self.reduce_s + other.reduce_s,
            output_bytes: self.output_bytes + other.output_bytes,
        }
    }
}

impl Mul<f64> for Work {
    type Output = Work;

    fn mul(self, factor: f64) -> Work {
        Work {
            shuffle_bytes: self.shuffle_bytes * factor,
            reduce_s: self.reduce_s * factor,
            output_bytes: self.output_bytes * factor,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With ports of a byte a second, and maps that have ended.
    fn pieces(left: [f64; 3], afresh: [f64; 3], others: [f64; 3]) -> Option<u32> {
        let [left, afresh, others] =
            [left, afresh, others].map(|[shuffle_bytes, reduce_s, output_bytes]| Work {
                shuffle_bytes,
                reduce_s,
                output_bytes,
            });
        let outlook = Outlook {
            switch: Switch { slots: 4, port_rate: 1.0 },
            threads: 32.0,
            elapsed_s: 10.0,
            mapping_s: 0.0,
            has_one_wave: true,
            all: others + left,
        };
        outlook.pieces(LargePartition { excess: 20.0, left, afresh, repeated_bytes: 0.0 })
    }

    #[test]
    fn a_partition_is_divided_for_its_port_its_thread_or_its_part() {
        assert_eq!(pieces([90.0, 0.0, 0.0], [100.0, 0.0, 0.0], [50.0, 0.0, 0.0]), Some(8));
        assert_eq!(pieces([0.0, 60.0, 0.0], [4.0, 70.0, 0.0], [0.0; 3]), Some(20));
        assert_eq!(pieces([0.0, 0.0, 90.0], [10.0, 1.0, 90.0], [0.0, 0.0, 50.0]), Some(8));
    }

    #[test]
    fn it_is_left_whole_if_most_of_it_has_arrived_or_the_switch_is_full_anyway() {
        assert_eq!(pieces([20.0, 0.0, 0.0], [100.0, 0.0, 0.0], [0.0; 3]), None);
        assert_eq!(pieces([90.0, 0.0, 0.0], [100.0, 0.0, 0.0], [300.0, 0.0, 0.0]), None);
    }
}
