//! The rule for how many transfers may run. Sluice uses only [`Slotted`]. The trait lets the lab
//! measure it against other rules.

use super::LeaseTerms;

/// How many transfers may be prepared or running.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// In the whole cluster.
    pub total: usize,
    /// Out of one port.
    pub out_of_port: u32,
    /// Into one port.
    pub into_port: u32,
    /// Chained behind a transfer that has a slot. These do not count towards the total, or towards
    /// the limit on the port that they share.
    pub chained: usize,
}

/// What the transfers that hold ports are doing.
#[derive(Clone, Copy, Debug)]
pub struct TransferCounts {
    /// Their ends are connecting.
    pub connecting: usize,
    /// They wait for a grant.
    pub ready: usize,
    /// They have a slot, or may still be using one.
    pub busy: usize,
}

impl TransferCounts {
    pub(super) fn total(self) -> usize {
        self.connecting + self.ready + self.busy
    }
}

/// Decides how many transfers run at once.
pub trait Admission: Send {
    /// The limits on a switch of so many slots.
    fn limits(&self, slots: u32) -> Limits;

    /// How many of the ready transfers to grant now.
    fn grants(&mut self, slots: u32, counts: TransferCounts) -> usize;

    /// The terms of a grant, for ports of this many bytes a second.
    fn lease(&self, port_rate: u64) -> LeaseTerms {
        LeaseTerms::new(port_rate)
    }
}

/// Each slot carries one transfer at a time, and each port one in each direction. A slot that
/// becomes free is refilled at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slotted;

impl Admission for Slotted {
    fn limits(&self, slots: u32) -> Limits {
        // A few more than the slots connect ahead, so that a hand-over is one message. Many more
        // would tie up ports that the transfers of a busy reducer need.
        let slots = slots as usize;
        Limits { total: slots + slots / 3 + 2, out_of_port: 1, into_port: 1, chained: 6 }
    }

    fn grants(&mut self, slots: u32, counts: TransferCounts) -> usize {
        (slots as usize).saturating_sub(counts.busy)
    }
}
