//! The rule for how many transfers may run. Sluice uses only [`Slotted`]. The trait lets the lab
//! measure it against other rules.

use super::LeaseTerms;

/// How many transfers at the full rate may be prepared or running.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Through the core. An uplink takes as many in proportion.
    pub total: usize,
    /// Out of one port.
    pub out_of_port: u32,
    /// Into one port.
    pub into_port: u32,
    /// Chained behind a transfer that has a slot. These do not count towards the total, or towards
    /// the limit on the port that they share.
    pub chained: usize,
    /// When a job's short segments go in sweeps.
    pub sweeping: Sweeping,
}

/// When a job's short segments go in sweeps.
#[derive(Clone, Copy, Debug)]
pub enum Sweeping {
    /// Each has a grant of its own.
    Never,
    /// When the leader, and not the switch, would be the job's limit.
    WhenNeeded,
    /// This saves the leader a third of its time where the switch is the limit, but makes such a job
    /// 4% slower. It lets tests sweep on a small cluster. See `journal/sweeps.md`.
    Always,
}

/// What the transfers that hold ports are doing.
#[derive(Clone, Copy, Debug)]
pub struct TransferCounts {
    /// Their ends are connecting.
    pub connecting: usize,
    /// They wait for a grant.
    pub ready: usize,
    /// The core's slots that are in use, or may still be, rounded up.
    pub busy: usize,
}

/// Decides how many transfers run at once.
pub trait Admission: Send {
    /// The limits on a switch of so many slots.
    fn limits(&self, slots: u32) -> Limits;

    /// Ready transfers are granted now until so many of the core's slots are busy.
    fn ceiling(&self, slots: u32, counts: TransferCounts) -> usize;

    /// The terms of a grant, for ports of this many bytes a second.
    fn lease(&self, port_rate: u64) -> LeaseTerms {
        LeaseTerms::new(port_rate)
    }
}

/// No link is given more than it carries. A slot that becomes free is refilled at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slotted;

impl Admission for Slotted {
    fn limits(&self, slots: u32) -> Limits {
        // A few more than the slots connect ahead, so that a hand-over is one message. Many more
        // would tie up ports that the transfers of a busy reducer need.
        let slots = slots as usize;
        Limits {
            total: slots + slots / 3 + 2,
            out_of_port: 1,
            into_port: 1,
            chained: 6,
            sweeping: Sweeping::WhenNeeded,
        }
    }

    fn ceiling(&self, slots: u32, _counts: TransferCounts) -> usize {
        slots as usize
    }
}
