//! The kinds of fault that a run is made of.

use serde::Serialize;

/// Whom a harm is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Whom {
    Worker,
    Leader,
    Follower,
    Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Harm {
    Kill(Whom),
    Restart(Whom),
    Pause(Whom),
    Isolate(Whom),
    CutOneWay(Whom),
    Loss(Whom),
    DiskFull(Whom),
    SlowSync(Whom),
    ClockJump(Whom),
    Wipe(Whom),
    RollBack(Whom),
    FlipBit(Whom),
    SlowLink,
    SlowReads,
    /// Damages map output, or whatever else a worker keeps for a job.
    FlipScratchBit,
    /// Damages what a worker keeps for later jobs.
    FlipKeptBit,
    PauseBothEnds,
    /// The same, until the leader holds their slot no longer and has given it to another.
    PauseBothEndsPastTheHold,
    /// A long transfer goes on where no abort can reach it.
    CutBothEndsFromSchedulers,
    /// Its last packets are still queued at its port when the leader hears of its death.
    KillSlowSender,
    CutPair,
    /// The leader loses its peers, and keeps its workers.
    CutLeaderFromPeers,
    KillManyWorkers,
    /// The machine that has just been given a blob is lost, disk and all, as soon as a client has a
    /// promise.
    LoseMachine,
    KillEverything,
    LoseQuorum,
    /// The only scheduler of the last quorum that is still up has forgotten what that quorum
    /// committed.
    Amnesia,
    /// A sender's port falls so low that one packet takes up to a lease.
    CrawlingLink,
    /// The same, and the sender is paused, so that it cannot say so.
    PauseCrawlingSender,
    /// A worker's reads all but stop, and each of its syncs takes seconds.
    StallingDisk,
}

impl Harm {
    /// `has_nights` says whether any job would notice damage to what is kept.
    pub fn deck(has_nights: bool) -> Vec<Harm> {
        use {Harm::*, Whom::*};
        let anyone =
            [Kill, Restart, Pause, Isolate, CutOneWay, Loss, DiskFull, SlowSync, ClockJump];
        let anyone = anyone.into_iter().chain([Wipe as fn(Whom) -> Harm, RollBack, FlipBit]);
        let mut deck: Vec<_> = anyone.flat_map(|harm| [Worker, Leader].map(harm)).collect();
        deck.extend([Kill, Pause, CutOneWay, Wipe, RollBack].map(|harm| harm(Follower)));
        deck.extend([Kill, Pause, Isolate].map(|harm| harm(Client)));
        deck.extend([SlowLink, SlowReads, FlipScratchBit, CutLeaderFromPeers, KillManyWorkers]);
        deck.extend(
            [CutBothEndsFromSchedulers, CutPair, LoseMachine, Restart(Worker), Isolate(Worker)]
                .repeat(2),
        );
        deck.extend([PauseBothEnds, KillSlowSender].repeat(4));
        deck.extend([KillEverything, LoseQuorum, Amnesia]);
        deck.extend([FlipKeptBit].repeat(if has_nights { 6 } else { 0 }));
        deck
    }

    /// The deck of a run that is about slowness. It kills no sender: of a port that begins to crawl
    /// just as its process dies, nobody can know (`known-issues/sender-dies-as-its-port-crawls`).
    pub fn slow_deck() -> Vec<Harm> {
        use {Harm::*, Whom::*};
        let mut deck = [CrawlingLink, StallingDisk].repeat(5);
        deck.extend([PauseCrawlingSender, PauseBothEnds, Kill(Leader)].repeat(2));
        deck.extend([Pause(Leader), Pause(Worker), Loss(Worker), SlowReads, CutPair]);
        deck
    }

    /// The deck of a run in which the ends alone must keep the bound.
    pub fn long_pauses() -> Vec<Harm> {
        vec![Harm::PauseBothEndsPastTheHold; 16]
    }

    pub fn loses_data(self) -> bool {
        matches!(self, Harm::Wipe(_) | Harm::RollBack(_) | Harm::FlipBit(_) | Harm::LoseMachine)
    }

    /// Whether the two may overlap. Nothing may disturb a silence, and data is lost one node at a
    /// time.
    pub fn goes_with(self, other: Harm) -> bool {
        let comes_alone = |harm| {
            matches!(harm, Harm::LoseQuorum | Harm::Amnesia | Harm::PauseBothEndsPastTheHold)
        };
        // A client that is paused on a crawling link is unknown to a new leader.
        let are_both = |one, another| [[one, another], [another, one]].contains(&[self, other]);
        let clash = are_both(Harm::CrawlingLink, Harm::PauseBothEnds)
            || (self.loses_data() && other.loses_data());
        !(comes_alone(self) || comes_alone(other) || clash)
    }

    pub fn whom(self) -> Whom {
        use Harm::*;
        match self {
            Kill(whom) | Restart(whom) | Pause(whom) | Isolate(whom) | CutOneWay(whom)
            | Loss(whom) => whom,
            DiskFull(whom) | SlowSync(whom) | ClockJump(whom) | Wipe(whom) | RollBack(whom) => whom,
            FlipBit(whom) => whom,
            Amnesia => Whom::Follower,
            _ => Whom::Worker,
        }
    }
}
